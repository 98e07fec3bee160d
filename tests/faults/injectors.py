"""Faults as context managers: each one starts on entry and is repaired on exit."""

import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

from tests.harness.cluster import Cluster
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.processes import ROOT_PREFIX, list_file_sizes

Fault = Callable[[IsolatedCluster, list[str], random.Random], AbstractContextManager[None]]

DISK_SYSCALLS = "fsync,fdatasync,pread64,pwrite64,io_uring_enter"
CLOCK_OFFSETS_S = (-200 * 86_400, -3600, -10, 10, 3600, 200 * 86_400)
# The dynamic loader expands $LIB.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"


@contextmanager
def kill_process(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    cluster.kill_nodes(*names)
    yield
    cluster.start_nodes(*names)


@contextmanager
def pause_process(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    cluster.pause_nodes(*names)
    yield
    cluster.resume_nodes(*names)


def make_partition(drops_inbound: bool, drops_outbound: bool, peer_share: float = 1) -> Fault:
    """Return a fault that cuts nodes off from a share of the others. Clients reach every node."""

    @contextmanager
    def partition_network(
        cluster: IsolatedCluster, names: list[str], generator: random.Random
    ) -> Iterator[None]:
        others = [name for name in cluster.nodes if name not in names]
        peers = generator.sample(others, round(peer_share * len(others)))
        table = f"fault_{names[0].replace('-', '_')}"
        if drops_inbound:
            cluster.network.drop_packets(table, peers, names)
        if drops_outbound:
            cluster.network.drop_packets(table, names, peers)
        yield
        cluster.network.accept_packets(table, drops_inbound * names + drops_outbound * peers)

    return partition_network


@contextmanager
def cut_power(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    cluster.kill_nodes(*names)
    for name in names:
        cluster.volumes[name].cut_power()
    yield
    for name in names:
        cluster.volumes[name].restore_power()
    cluster.start_nodes(*names)


@contextmanager
def erase_disk(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    cluster.kill_nodes(*names)
    yield
    cluster.restart_nodes(*names, erase_disk=True)


@contextmanager
def roll_back_disk(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    directories = {name: cluster.nodes[name].data_directory for name in names}
    for name, directory in directories.items():
        cluster.copy_disk(name, directory.with_suffix(".old"))
    yield
    cluster.kill_nodes(*names)
    for directory in directories.values():
        shutil.rmtree(directory)
        directory.with_suffix(".old").rename(directory)
    cluster.start_nodes(*names)


@contextmanager
def delay_disk(
    cluster: IsolatedCluster, names: list[str], generator: random.Random
) -> Iterator[None]:
    command = [*ROOT_PREFIX, "strace", "--follow-forks", "--quiet=all", "--output=/dev/null"]
    command += [f"--trace={DISK_SYSCALLS}"]
    command += [f"--inject={DISK_SYSCALLS}:delay_enter={generator.choice((50, 500))}ms"]
    command += [f"--attach={cluster.nodes[name].pid}" for name in names]
    # sudo relays a signal only from another process group.
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


@contextmanager
def fill_disk(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    for name in names:
        cluster.volumes[name].fill_space()
    yield
    for name in names:
        cluster.volumes[name].free_space()


@contextmanager
def corrupt_disk(
    cluster: IsolatedCluster, names: list[str], generator: random.Random
) -> Iterator[None]:
    """Damage every file under the running process, then make a new process read the files."""
    for name in names:
        for path, size in list_file_sizes(cluster.nodes[name].data_directory).items():
            with suppress(FileNotFoundError), path.open("r+b") as file:
                for offset in generator.sample(range(size), min(size, 8)):
                    file.seek(offset)
                    file.write(generator.randbytes(1))
    yield
    cluster.restart_nodes(*names)


@contextmanager
def step_clock(
    cluster: IsolatedCluster, names: list[str], generator: random.Random
) -> Iterator[None]:
    """Restart the nodes under libfaketime, then step their wall clock while they run."""
    offset_path = cluster.directory / f"{names[0]}.clock"
    offset_path.write_text("+0")
    prefix = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={offset_path}"]
    prefix += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    for node in (cluster.nodes[name] for name in names):
        node.command[:0] = prefix
        cluster.restart_nodes(node.name)
        del node.command[: len(prefix)]
    cluster.wait_until_ready()
    offset_path.with_suffix(".new").write_text(f"{generator.choice(CLOCK_OFFSETS_S):+d}")
    offset_path.with_suffix(".new").rename(offset_path)
    yield
    cluster.restart_nodes(*names)


@contextmanager
def stall_process(cluster: Cluster, names: list[str], _: random.Random) -> Iterator[None]:
    """Let the nodes run for 20 ms of every 400, which is too short a pause for an election."""
    is_finished = threading.Event()

    def alternate_signals() -> None:
        while not is_finished.wait(0.02):
            cluster.signal_nodes(signal.SIGSTOP, *names)
            time.sleep(0.38)
            cluster.resume_nodes(*names)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@contextmanager
def limit_link(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    for name in names:
        cluster.network.limit_sending_rate(name, "2mbit")
    yield
    for name in names:
        cluster.network.limit_sending_rate(name, None)


@contextmanager
def cut_search_path(cluster: IsolatedCluster, names: list[str], _: random.Random) -> Iterator[None]:
    """Drop what gateways send to search nodes, and what other nodes send to gateways."""
    is_gateway = cluster.nodes[names[0]].role == "gateway"
    roles = ("hot", "cold") if is_gateway else ("gateway",)
    peers = [name for role in roles for name in cluster.get_node_names(role)]
    table = f"search_path_{names[0].replace('-', '_')}"
    cluster.network.drop_packets(table, names, peers)
    yield
    cluster.network.accept_packets(table, peers)


@contextmanager
def terminate_process(
    cluster: IsolatedCluster, names: list[str], _: random.Random
) -> Iterator[None]:
    """A gateway drains during the fault."""
    cluster.signal_nodes(signal.SIGTERM, *names)
    yield
    cluster.kill_nodes(*names, signal_number=signal.SIGTERM)
    cluster.start_nodes(*names)


FAULTS: dict[str, Fault] = {
    "kill": kill_process,
    "pause": pause_process,
    "partition": make_partition(drops_inbound=True, drops_outbound=True),
    "drop_inbound": make_partition(drops_inbound=True, drops_outbound=False),
    "drop_outbound": make_partition(drops_inbound=False, drops_outbound=True),
    "partial_partition": make_partition(drops_inbound=True, drops_outbound=True, peer_share=0.5),
    "power_loss": cut_power,
    "empty_disk": erase_disk,
    "old_disk": roll_back_disk,
    "slow_disk": delay_disk,
    "full_disk": fill_disk,
    "corrupt_disk": corrupt_disk,
    "clock_step": step_clock,
}
# Apart from FAULTS, whose order determines the faults of each seed.
GRAY_FAULTS: dict[str, Fault] = {
    "stall": stall_process,
    "slow_link": limit_link,
    "search_path": cut_search_path,
    "drain": terminate_process,
}
ALL_FAULTS = FAULTS | GRAY_FAULTS
# The promises assume that these never hit a majority of log replicas.
MINORITY_ONLY_FAULTS = frozenset({"empty_disk", "old_disk", "corrupt_disk", "clock_step"})
