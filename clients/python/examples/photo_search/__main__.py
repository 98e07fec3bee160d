"""Uploads Fashion-MNIST photos to an empty cluster, or searches them.

KESTREL_URL is a gateway's URL and KESTREL_KEY is the content of admin.key.
"""

import argparse
import os
import sys
from pathlib import Path

from kestrel_search import Client, KestrelError

from . import pipeline
from .encoder import ResNetEncoder
from .photo_files import read_photo_file
from .report import render_page


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"must be at least 1, got {text}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m photo_search", description=__doc__)
    commands = parser.add_subparsers(required=True)
    upload = commands.add_parser("upload", help="fit and save the reduction, and upload photos")
    upload.set_defaults(run_command=run_upload)
    upload.add_argument("--photo-count", type=parse_count, default=10_000, help="up to 60000")
    search = commands.add_parser("search", help="write a page of query photos and their hits")
    search.set_defaults(run_command=run_search)
    search.add_argument("photo_paths", type=Path, nargs="*", metavar="PHOTO")
    search.add_argument("--query-count", type=parse_count, default=100, help="used without PHOTO")
    search.add_argument("--max-per-merchant", type=parse_count, default=2)
    search.add_argument("--output", type=Path, default=Path("results.html"))
    calibrate = commands.add_parser("calibrate", help="print candidates for match_score")
    calibrate.set_defaults(run_command=run_calibrate)
    calibrate.add_argument("--query-count", type=parse_count, default=2000)
    for command in (upload, search, calibrate):
        command.add_argument("--reduction", type=Path, default=Path("reduction.npz"))
    arguments = parser.parse_args()
    for name in ("KESTREL_URL", "KESTREL_KEY"):
        if name not in os.environ:
            parser.error(f"the environment variable {name} is not set")
    return arguments


def run_upload(client: Client, arguments: argparse.Namespace) -> None:
    encode = ResNetEncoder().compute_features
    pipeline.upload_catalog(client, encode, arguments.reduction, arguments.photo_count)
    print(f"Uploaded the catalog and wrote {arguments.reduction}")


def run_search(client: Client, arguments: argparse.Namespace) -> None:
    queries = [
        pipeline.Query(path.name, read_photo_file(path)) for path in arguments.photo_paths
    ] or pipeline.read_test_queries(arguments.query_count)
    encode = ResNetEncoder().compute_features
    results = pipeline.search_photos(
        client, encode, arguments.reduction, queries, arguments.max_per_merchant
    )
    arguments.output.write_text(render_page(results), encoding="utf-8")
    print(f"Wrote {arguments.output}")
    if (precision := pipeline.compute_category_precision(results)) is not None:
        print(f"{precision:.1%} of the hits of {len(results)} queries have the query's category")


def run_calibrate(client: Client, arguments: argparse.Namespace) -> None:
    encode = ResNetEncoder().compute_features
    rows = pipeline.measure_match_scores(client, encode, arguments.reduction, arguments.query_count)
    print("match_score  absent items that reach it  stored items found first with it")
    for row in rows:
        print(f"{row.score:11.3f}  {row.false_match_rate:26.0%}  {row.match_rate:32.0%}")


def main() -> None:
    arguments = parse_arguments()
    try:
        with Client(os.environ["KESTREL_URL"], os.environ["KESTREL_KEY"]) as client:
            arguments.run_command(client, arguments)
    except (KestrelError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
