"""Replaces the tables of docs/recall.md with the output of `python -m bench.recall --json`."""

import argparse
import json
import re
from pathlib import Path

from .query_classes import Json
from .sources import CORPUS_NAMES

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/recall.md"


def select_rows(rows: list[Json], **prefixes: str) -> list[Json]:
    return [row for row in rows if all(row[key].startswith(prefixes[key]) for key in prefixes)]


def list_recall_cells(rows: list[Json]) -> list[str]:
    cells = []
    for tier in ("hot", "cold"):
        tier_rows = select_rows(rows, stage=tier)
        match_recall = min(row["recall"] for row in select_rows(tier_rows, query_class="match"))
        worst = min(tier_rows, key=lambda row: row["recall"])
        class_name = worst["query_class"].removesuffix(" neighborhood")
        cells += [f"{match_recall:.3f}", f"{worst['recall']:.3f}, {class_name}"]
    return [*cells, f"{max(row['low_recall_share'] for row in rows):.1%}"]


def list_best_match_cells(rows: list[Json]) -> list[str]:
    return [
        f"{max(row['missing_best_share'] for row in select_rows(rows, stage=stage)):.1%}"
        for stage in dict.fromkeys(row["stage"] for row in rows)
    ]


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

    recall_cells = {
        f"`{name}`": list_recall_cells(corpus_rows)
        for name in CORPUS_NAMES
        if (corpus_rows := select_rows(rows, corpus=name))
    }
    best_match_cells = {
        name.capitalize(): list_best_match_cells(select_rows(rows, query_class=name))
        for name in dict.fromkeys(row["query_class"] for row in rows)
    }
    document = replace_table(DOCUMENT_PATH.read_text(), "| Corpus | Hot, match |", recall_cells)
    DOCUMENT_PATH.write_text(replace_table(document, "| Class | Uploaded |", best_match_cells))


if __name__ == "__main__":
    main()
