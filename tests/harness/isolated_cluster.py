"""A cluster whose nodes each have a network namespace and a volume. Needs root or sudo."""

import os
from pathlib import Path

from tests.harness.cluster import Node
from tests.harness.network import Network
from tests.harness.polling import wait_until
from tests.harness.processes import FIRST_PORTS, ROOT_PREFIX
from tests.harness.served_cluster import ServedCluster
from tests.harness.volume import Volume


class IsolatedCluster(ServedCluster):
    """Nodes run as the calling user. Gateways use HTTPS, since they are not on loopback."""

    starts_new_sessions = False  # sudo may need the terminal. _spawn_node runs setsid after it.
    network: Network
    volumes: dict[str, Volume]

    def start_cluster(self) -> None:
        if not self.nodes:
            self.volumes = {}
            self.network = Network(FIRST_PORTS.index(self.first_port))
            self._resources.enter_context(self.network).create_switch()
        super().start_cluster()

    def _create_machine(self, name: str, index: int) -> tuple[str, Path]:
        volume = Volume(self.directory.with_suffix(".volumes") / name)
        self.volumes[name] = self._resources.enter_context(volume)
        return self._create_host(name), volume.mount_point / "data"

    def _create_host(self, name: str) -> str:
        return self.network.add_host(name)

    def _spawn_node(self, node: Node) -> int:
        # sudo stops itself when its child is paused, so setsid detaches the node from it.
        pid_path = self.directory / f"{node.name}.pid"
        pid_path.write_text("")
        command = [
            *ROOT_PREFIX,
            *("nsenter", f"--net=/run/netns/{self.network.get_namespace(node.name)}"),
            *(f"--setuid={os.getuid()}", f"--setgid={os.getgid()}"),
            *("setsid", "--fork", "sh", "-c", 'echo $$ > "$0" && exec "$@"', str(pid_path)),
            *node.command,
        ]
        self._spawn_process(command, self.get_log_path(node.name))
        return int(wait_until(pid_path.read_text, f"start of {node.name}", interval_s=0.005))


class SharedHostCluster(IsolatedCluster):
    """Each cold node runs on the host of the hot node with its number, if there is one."""

    def _create_host(self, name: str) -> str:
        hot_name = name.replace("cold-", "hot-")
        if hot_name in self.network.hosts:
            return self.network.share_host(name, hot_name)
        return super()._create_host(name)
