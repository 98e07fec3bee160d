"""Prints one row per corpus, stage and query class. Fails if any misses the recall targets."""

import argparse
import dataclasses
import json
import sys
import tempfile
from pathlib import Path
from types import ModuleType

from . import query_classes as query_classes_module
from . import sources, suite
from .query_classes import make_query_classes
from .sources import CORPUS_NAMES, GENERATED_SHAPES, create_corpus
from .suite import measure_corpus

HEADER = (
    "| Corpus | Stage | Class | Recall | Below 0.5 | Best missing | CPU us | Distances | Reads "
    "| Partitions |"
)
ROW_FORMAT = (
    "| {corpus} | {stage} | {query_class} | {recall:.3f} | {low_recall_share:.1%} "
    "| {missing_best_share:.1%} | {cpu_us:,.0f} | {distances:,.0f} | {page_reads:.1f} "
    "| {partitions:.1f} |"
)


def format_epilog() -> str:
    """Describe the corpora, stages and query classes with their docstrings."""

    def get_body(module: ModuleType) -> str:
        return str(module.__doc__).partition("\n\n")[2]

    shapes = "".join(
        f"{name:12} {str(shape.__doc__).splitlines()[0]}\n"
        for name, shape in GENERATED_SHAPES.items()
    )
    return (
        f"Corpora:\n{get_body(sources)}{shapes}\nStages:\n{get_body(suite)}\n"
        f"Query classes:\n{get_body(query_classes_module)}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m bench.recall",
        description=__doc__,
        epilog=format_epilog(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("corpora", nargs="*", default=CORPUS_NAMES, help=", ".join(CORPUS_NAMES))
    parser.add_argument("--data-directory", type=Path, default=Path("build/recall"))
    parser.add_argument("--rows", type=int, default=2_000_000, help="of newly generated corpora")
    parser.add_argument("--queries", type=int, default=1000, help="of the largest classes")
    parser.add_argument("--partitions", type=int, default=4, help="before the split")
    parser.add_argument("--threads", type=int, default=4, help="of each node")
    parser.add_argument("--classes", nargs="+", help="names of query classes; default: all")
    parser.add_argument("--json", action="store_true", help="print JSON Lines")
    arguments = parser.parse_args()

    if not arguments.json:
        print(HEADER, "|---" * (HEADER.count("|") - 1) + "|", sep="\n")
    miss_count = 0
    for name in arguments.corpora:
        corpus = create_corpus(name, arguments.rows, arguments.data_directory / name)
        query_classes = [
            query_class
            for query_class in make_query_classes(corpus, arguments.queries)
            if not arguments.classes or query_class.name in arguments.classes
        ]
        with tempfile.TemporaryDirectory() as directory:
            for measurement in measure_corpus(
                corpus,
                Path(directory) / "cluster",
                query_classes,
                arguments.partitions,
                arguments.threads,
            ):
                row = {"corpus": name} | dataclasses.asdict(measurement)
                print(json.dumps(row) if arguments.json else ROW_FORMAT.format(**row), flush=True)
                miss_count += not measurement.meets_targets()
    print(f"{miss_count} rows miss the targets", file=sys.stderr)
    return int(miss_count > 0)


if __name__ == "__main__":
    sys.exit(main())
