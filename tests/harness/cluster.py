"""Process control shared by every kind of test cluster."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Mapping, Set
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Self

from tests.harness.gateway import Gateway
from tests.harness.polling import wait_until
from tests.harness.processes import (
    KESTREL_BINARY,
    is_process_running,
    is_process_stopped,
    read_start_ticks,
    reserve_ports,
    run_command,
)

Settings = Mapping[str, object]

# Many clusters share one machine.
DEFAULT_SETTINGS: Settings = {"node.threads": 2}


class Node:
    def __init__(
        self,
        name: str,
        role: str,
        data_directory: Path,
        command: list[str],
        pid: int | None = None,
        address: str = "",
    ) -> None:
        self.name = name
        self.role = role
        self.data_directory = data_directory
        self.command = command
        self.pid = pid
        self.address = address  # Not listed in processes.json.

    @property
    def pid(self) -> int | None:
        """None after kill_nodes."""
        return self._pid

    @pid.setter
    def pid(self, pid: int | None) -> None:
        self.start_ticks = read_start_ticks(pid) if pid else None
        self._pid = pid

    def get_running_pid(self) -> int | None:
        """Return None once the process has exited, even if another one has received its `pid`."""
        pid = self.pid
        is_running = pid and is_process_running(pid) and read_start_ticks(pid) == self.start_ticks
        return pid if is_running else None


class Cluster:
    """A context manager that starts a cluster in `directory` and ends all its processes.

    `settings` are `--set` options, and `node_counts` overrides the process count of roles.
    """

    starts_new_sessions = False  # Whether each spawned process leads its own session.

    def __init__(
        self,
        directory: Path,
        settings: Settings | None = None,
        node_counts: Mapping[str, int] | None = None,
        binary: Path = KESTREL_BINARY,
    ) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.settings = {**DEFAULT_SETTINGS, **(settings or {})}
        self.node_counts = dict(node_counts or {})
        self.binary = binary
        self.first_port = 0
        self.nodes: dict[str, Node] = {}
        self.gateways: list[Gateway] = []
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        self.first_port = self._resources.enter_context(reserve_ports())
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        with self._resources:
            self.stop_cluster()

    def start_cluster(self) -> None:
        """Start every node, fill `nodes` and `gateways`, and wait until all are ready."""
        raise NotImplementedError

    def stop_cluster(self) -> None:
        self.kill_nodes(*self.nodes)

    @property
    def gateway(self) -> Gateway:
        return self.gateways[0]

    @property
    def admin_key(self) -> str:
        return (self.directory / "admin.key").read_text().strip()

    def get_node_names(self, role: str) -> list[str]:
        return [node.name for node in self.nodes.values() if node.role == role]

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_exited_nodes(self) -> list[str]:
        """Return the nodes that ended without kill_nodes."""
        nodes = self.nodes.values()
        return [node.name for node in nodes if node.pid and not node.get_running_pid()]

    def run_cli(self, *arguments: object, timeout_s: float = 300) -> str:
        """Run `kestrel ARGUMENTS --config FILE` and return its standard output."""
        return run_command(
            self.binary, *arguments, "--config", self.config_path, timeout_s=timeout_s
        )

    def enable_restored_keys(self) -> None:
        self.run_cli("key", "enable", "--all")
        for gateway in self.gateways:
            gateway.call_endpoint("GET", "/v1/admin/keys")  # Waits for the log's last record.

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            if pid := self.nodes[name].get_running_pid():
                with suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def pause_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGSTOP, *names)
        pids = [pid for name in names if (pid := self.nodes[name].get_running_pid())]
        wait_until(lambda: all(map(is_process_stopped, pids)), f"pause of {names}", 60, 0.001)

    def resume_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGCONT, *names)

    def kill_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(signal_number, *names)
        nodes = [self.nodes[name] for name in names]
        wait_until(lambda: not any(map(Node.get_running_pid, nodes)), f"exit of {names}", 60, 0.01)
        for node in nodes:
            node.pid = None

    def start_nodes(self, *names: str) -> None:
        for name in names:
            node = self.nodes[name]
            assert node.pid is None, f"{name} is already running with pid {node.pid}"
            node.pid = self._spawn_node(node)

    def restart_nodes(self, *names: str, erase_disk: bool = False) -> None:
        self.kill_nodes(*names)
        if erase_disk:
            for name in names:
                shutil.rmtree(self.nodes[name].data_directory, ignore_errors=True)
        self.start_nodes(*names)

    def copy_disk(self, name: str, destination: Path) -> None:
        """Copy a running node's data directory as it is at one instant."""
        self.pause_nodes(name)
        try:
            self.nodes[name].data_directory.mkdir(exist_ok=True)
            run_command("cp", "--archive", self.nodes[name].data_directory, destination)
        finally:
            self.resume_nodes(name)

    def wait_until_ready(
        self, timeout_s: float = 90, restartable_nodes: Set[str] = frozenset()
    ) -> None:
        """Wait until every started node is ready and every gateway gives complete answers.

        A node that exits is an error, unless it is in `restartable_nodes`.
        """
        started_names = {node.name for node in self.nodes.values() if node.pid}
        named_gateways = zip(self.get_node_names("gateway"), self.gateways, strict=True)
        gateways = [gateway for name, gateway in named_gateways if name in started_names]
        self.wait_for_nodes(started_names, timeout_s, restartable_nodes, gateways[0])
        for gateway in gateways:
            gateway.count_images()

    def wait_for_nodes(
        self,
        names: Set[str],
        timeout_s: float = 90,
        restartable_nodes: Set[str] = frozenset(),
        gateway: Gateway | None = None,
    ) -> None:
        """Wait until `gateway` (default: the first) reports each node of `names` as ready."""
        status_gateway = gateway or self.gateway
        called_at = time.monotonic()

        def is_node_ready(name: str) -> bool:
            for exited_name in names & set(self.get_exited_nodes()):
                log_path = self.get_log_path(exited_name)
                assert exited_name in restartable_nodes, f"{exited_name} exited, see {log_path}"
                self.restart_nodes(exited_name)
            # An older heartbeat may be that of an earlier process.
            max_age_ms = 1000 * (time.monotonic() - called_at)
            return any(
                node["name"] == name and node["ready"] and node["heartbeat_age_ms"] < max_age_ms
                for node in status_gateway.call_endpoint("GET", "/v1/status")["nodes"]
            )

        for name in sorted(names):
            description = f"{name} is ready, see {self.get_log_path(name)}"
            wait_until(partial(is_node_ready, name), description, timeout_s)

    def _spawn_node(self, node: Node) -> int:
        return self._spawn_process(node.command, self.get_log_path(node.name)).pid

    def _spawn_process(self, command: list[str], log_path: Path) -> subprocess.Popen[bytes]:
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=self.starts_new_sessions,
            )
        self._resources.callback(process.wait, 60)
        return process

    def _get_setting_options(self) -> list[str]:
        return [
            f"--set={key}={str(value).lower() if isinstance(value, bool) else value}"
            for key, value in self.settings.items()
        ]
