"""Replaces the table of docs/recall.md with the output of `python -m bench.recall --json`."""

import argparse
import json
import re
from pathlib import Path

from .query_classes import Json
from .sources import CORPUS_NAMES

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/recall.md"


def select_rows(rows: list[Json], **prefixes: str) -> list[Json]:
    return [row for row in rows if all(row[key].startswith(prefixes[key]) for key in prefixes)]


def list_cells(rows: list[Json]) -> list[str]:
    """Each cell is the worst value of any class and stage."""
    recalls = (
        min(row["recall"] for row in select_rows(rows, stage=tier)) for tier in ("hot", "cold")
    )
    shares = (max(row[key] for row in rows) for key in ("missing_best_share", "low_recall_share"))
    return [*(f"{recall:.3f}" for recall in recalls), *(f"{share:.1%}" for share in shares)]


def replace_table(document: str, header_prefix: str, cells_by_label: dict[str, list[str]]) -> str:
    body = "".join(
        f"| {' | '.join([label, *cells])} |\n" for label, cells in cells_by_label.items()
    )
    pattern = rf"^({re.escape(header_prefix)}.*\n.*\n)(\|.*\n)*"
    document, count = re.subn(pattern, lambda match: match[1] + body, document, flags=re.MULTILINE)
    if count != 1:
        raise ValueError(f"{count} tables have header_prefix={header_prefix!r}, expected 1")
    return document


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.recall.report", description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="JSON Lines files")
    paths = parser.parse_args().paths
    rows = [json.loads(line) for path in paths for line in path.read_text().splitlines()]

    cells = {
        f"`{name}`": list_cells(corpus_rows)
        for name in CORPUS_NAMES
        if (corpus_rows := select_rows(rows, corpus=name))
    }
    DOCUMENT_PATH.write_text(replace_table(DOCUMENT_PATH.read_text(), "| Corpus |", cells))


if __name__ == "__main__":
    main()
