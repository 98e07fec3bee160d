"""Runs operator commands on a cluster while random faults hit the nodes that they do not need."""

import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tests.checker.history import Exchange
from tests.checker.model import MerchantState
from tests.checker.workload import Workload
from tests.faults.campaign import FATAL_FAULTS, Round, draw_rounds, resolve_target
from tests.faults.injectors import FAULTS
from tests.faults.store_faults import STORE_FAULTS, SwitchedStore
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.polling import wait_until
from tests.harness.transport import Json

# For one operator command with its repetitions, and for one node's recovery.
TIMEOUT_S = 180
# The name under which a procedure reserves the object store.
STORE = "store"
STORE_FAULT_PROBABILITY = 0.2
DISK_LOSS_FAULTS = frozenset({"empty_disk", "old_disk", "corrupt_disk"})
RESTART_FAULTS = DISK_LOSS_FAULTS | FATAL_FAULTS | {"kill", "power_loss", "clock_step"}


def print_event(message: str) -> None:
    print(f"{time.strftime('%T')} load={os.getloadavg()[0]:.0f} {message}\n", end="", flush=True)


class Command:
    """A context manager that starts `kestrel ARGUMENTS`, and kills it unless it has exited."""

    def __init__(self, cluster: IsolatedCluster, log_path: Path, *arguments: object) -> None:
        self._log_path = log_path
        command = [*map(str, (cluster.binary, *arguments, "--config", cluster.config_path))]
        with log_path.open("w") as log:
            print(time.strftime("%T"), *command, file=log, flush=True)
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def __enter__(self) -> "Command":
        return self

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        exit_code = self.process.wait()
        assert exit_code >= 0 or exit_code == -signal.SIGKILL, f"{exit_code=}, see {self._log_path}"

    def wait_for_exit(self, timeout_s: float = TIMEOUT_S) -> int | None:
        try:
            return self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            return None

    def read_output(self) -> str:
        return self._log_path.read_text()


class OperatorSession:
    """The state that the procedures of one campaign share."""

    def __init__(
        self, cluster: IsolatedCluster, store: SwitchedStore, workload: Workload, seed: int
    ) -> None:
        self.cluster = cluster
        self.store = store
        self.workload = workload
        self.directory = cluster.directory.parent
        self.random = random.Random(seed)
        self.fault_counts: Counter[str] = Counter()
        self.backups: list[Exchange] = []
        self.api_keys: dict[str, str] = {}  # Name -> secret, revoked keys included.
        # Merchant ID -> the state that --as-uploads and the writes beside it must have left.
        self.uploaded_states: dict[int, MerchantState] = {}
        self.exports: list[Path] = []
        self.has_import = False
        self.handoff_pause_event = threading.Event()
        self._sequence_numbers = itertools.count()

    def make_name(self, prefix: str) -> str:
        return f"{prefix}-{next(self._sequence_numbers):03}"

    def start_command(self, *arguments: object) -> Command:
        log_path = self.cluster.get_log_path(self.make_name("command"))
        return Command(self.cluster, log_path, *arguments)

    def run_command(
        self,
        *arguments: object,
        kill_after_s: float | None = None,
        is_finished: Callable[[str], bool] = lambda _: False,
        expects_failure: bool = False,
    ) -> str:
        """Repeat a command until it succeeds or `is_finished(output)`, and return that output.

        The first attempt is killed after `kill_after_s`.
        """
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            with self.start_command(*arguments) as command:
                exit_code = command.wait_for_exit(kill_after_s or deadline - time.monotonic())
            output = command.read_output()
            assert exit_code != 0 or not expects_failure, f"expected a failure: {output}"
            if exit_code == 0 or is_finished(output):
                return output
            assert time.monotonic() < deadline, f"no success within {TIMEOUT_S} s: {output}"
            print_event(f"  repeating after {exit_code=}: {output.splitlines()[-1][:300]}")
            self.fault_counts["killed_command"] += exit_code is None
            kill_after_s = None
            time.sleep(0.5)

    def get_status(self) -> Json:
        """Return the output of `kestrel status --json` while the log has a leader."""

        def try_get_status() -> Json | None:
            try:
                status: Json = json.loads(self.cluster.run_cli("status", "--json"))
            except RuntimeError:
                return None
            return status if "manifest" in status else None

        return wait_until(try_get_status, "kestrel status", TIMEOUT_S)

    def wait_for_nodes(self, *names: str) -> None:
        self.cluster.wait_for_nodes(set(names), TIMEOUT_S)

    @contextmanager
    def pause_handoffs(self) -> Iterator[None]:
        self.handoff_pause_event.set()
        yield
        self.handoff_pause_event.clear()

    def count_fault(self, kind: str, *names: str) -> None:
        """Count and print a fault that a procedure injects itself."""
        self.fault_counts[kind] += 1
        print_event(f"  {kind} {list(names)}")

    @contextmanager
    def overlap_faults(
        self, reserved: Set[str] = frozenset(), excluded_log_faults: Set[str] = frozenset()
    ) -> Iterator[None]:
        """Inject rounds of random faults, at least one, until the block ends.

        No fault hits `reserved`, which holds node names or STORE, and none of
        `excluded_log_faults` hits a log replica. The other nodes must recover after each round.
        """
        names = {node.name for node in self.cluster.nodes.values() if node.pid} - reserved
        seed = self.random.getrandbits(32)
        stop_event = threading.Event()

        def is_allowed(kind: str, name: str) -> bool:
            is_excluded = self.cluster.nodes[name].role == "log" and kind in excluded_log_faults
            return name in names and not is_excluded

        def inject_rounds() -> None:
            generator = random.Random(seed)
            for fault_round in draw_rounds(list(self.cluster.nodes), seed, fault_count=10**6):
                has_store_fault = generator.random() < STORE_FAULT_PROBABILITY
                may_exit = self._run_round(
                    fault_round, is_allowed, has_store_fault and STORE not in reserved, generator
                )
                if may_exit is not None:
                    self.cluster.wait_for_nodes(names, TIMEOUT_S, may_exit)
                    if stop_event.wait(generator.uniform(0, 1.5)):
                        return

        with ThreadPoolExecutor(max_workers=1) as executor:
            task = executor.submit(inject_rounds)
            try:
                yield
            finally:
                stop_event.set()
                task.result()

    def _run_round(
        self,
        fault_round: Round,
        is_allowed: Callable[[str, str], bool],
        has_store_fault: bool,
        generator: random.Random,
    ) -> set[str] | None:
        """Return the nodes that may exit, or None if no fault of the round is allowed."""
        faults = []
        for kind, target in fault_round.faults:
            targets = resolve_target(self.cluster, target)
            names = [name for name in targets if is_allowed(kind, name)]
            # A clock step waits for complete answers, which a procedure may prevent.
            if names and kind != "clock_step":
                faults.append((kind, names))
        if not faults:
            return None
        store_faults = [generator.choice(list(STORE_FAULTS))] * has_store_fault
        print_event(f"    {fault_round.duration_s} s {[*faults, *store_faults]}")
        self.fault_counts.update([*(kind for kind, _ in faults), *store_faults])
        with ExitStack() as stack:
            for kind in store_faults:
                stack.enter_context(self.store.inject_fault(kind))
            for kind, names in faults:
                stack.enter_context(FAULTS[kind](self.cluster, names, generator))
            time.sleep(fault_round.duration_s)
        return {name for kind, names in faults if kind in FATAL_FAULTS for name in names}
