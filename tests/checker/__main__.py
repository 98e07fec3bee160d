"""Record a history on a running cluster and check it: python3 -m tests.checker --help."""

import argparse
import signal
import sys
import threading
from contextlib import ExitStack
from pathlib import Path

from tests.checker.check import check_history
from tests.checker.handoffs import request_handoffs
from tests.checker.history import Exchange, load_history, save_history
from tests.checker.report import Bounds
from tests.checker.workload import Workload
from tests.harness.gateway import Gateway


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tests.checker",
        description="Write to and search a cluster, then check every answer. SIGINT and SIGTERM "
        "end the recording early. The images stay in the cluster, with IDs above 2^62.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--url", nargs="+", action="extend", help="gateway URLs")
    source.add_argument("--replay", type=Path, help="check a saved history")
    parser.add_argument("--key-file", type=Path, help="file with an admin key")
    parser.add_argument("--ca-file", type=Path, help="CA certificate of HTTPS gateways")
    parser.add_argument("--duration", type=float, default=60, help="seconds to record")
    parser.add_argument("--seed", type=int, default=0, help="seed of the request generators")
    parser.add_argument("--write-rate", type=float, default=40, help="requests per second")
    parser.add_argument("--read-rate", type=float, default=100, help="requests per second")
    parser.add_argument("--handoff-interval", type=float, help="seconds between handoffs")
    parser.add_argument("--handoff-step", type=int, default=10**6, help="most positions in one")
    parser.add_argument("--only-writer", action="store_true", help="the cluster starts empty")
    parser.add_argument("--attributes", action="store_true", help="declare and use five attributes")
    parser.add_argument("--output", type=Path, help="save the history as JSON Lines")
    for name, default in vars(Bounds()).items():
        option = f"--max-{name.replace('_', '-')}"
        parser.add_argument(option, dest=name, type=float, default=default, help="bound")
    arguments = parser.parse_args()
    if arguments.url and not arguments.key_file:
        parser.error("--url requires --key-file")
    return arguments


def record_history(arguments: argparse.Namespace) -> list[Exchange]:
    key = arguments.key_file.read_text().strip()
    gateways = [Gateway(url, key, arguments.ca_file) for url in arguments.url]
    gateways[0].call_endpoint("GET", "/v1/status")  # Fails early on a wrong URL, key or CA.
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    workload = Workload(
        gateways,
        arguments.seed,
        arguments.write_rate,
        arguments.read_rate,
        uses_attributes=arguments.attributes,
    )
    with workload, ExitStack() as stack:
        if interval_s := arguments.handoff_interval:
            stack.enter_context(request_handoffs(gateways, interval_s, arguments.handoff_step))
        stop_event.wait(arguments.duration)
    return workload.history


def main() -> int:
    arguments = parse_arguments()
    history = load_history(arguments.replay) if arguments.replay else record_history(arguments)
    if arguments.output:
        save_history(history, arguments.output)
    bounds = Bounds(**{name: getattr(arguments, name) for name in vars(Bounds())})
    report = check_history(history, bounds, arguments.only_writer)
    print(report.format_verdict())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
