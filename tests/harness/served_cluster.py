"""A cluster made by `kestrel init`, with one `kestrel serve` process for each node."""

from pathlib import Path

from tests.harness.cluster import Cluster, Node
from tests.harness.gateway import Gateway
from tests.harness.processes import run_command

DEFAULT_NODE_COUNTS = {"gateway": 2, "log": 3, "hot": 2, "cold": 2, "controller": 2, "builder": 1}


class ServedCluster(Cluster):
    """Each node has its own loopback address, and so is its own failure domain."""

    def start_cluster(self) -> None:
        if not self.nodes:
            options = [f"--set=store.url={self.directory.absolute()}/store"]
            options += self._get_setting_options()
            for role, count in (DEFAULT_NODE_COUNTS | self.node_counts).items():
                for name in (f"{role}-{index}" for index in range(count)):
                    address, data_directory = self.provision_node(name, role)
                    options.append(f"--node={name}={role}@{address},{data_directory}")
            if self.node_counts.get("log", 3) < 3:
                options.append("--allow-nonredundant-log")
            run_command(self.binary, "init", "--directory", self.directory, *options)
            self.bootstrap_cluster()
        self.start_nodes(*self.nodes)
        self.wait_until_ready()

    def bootstrap_cluster(self) -> None:
        # Releases up to 0.4.0 lack the command, and need no permit.
        if "bootstrap" in run_command(self.binary, "--help"):
            self.run_cli("bootstrap")

    def start_nodes(self, *names: str) -> None:
        super().start_nodes(*names)
        known_gateways = {gateway.url: gateway for gateway in self.gateways}
        urls = [self._get_url(self.nodes[name]) for name in self.get_node_names("gateway")]
        ca_file = self.directory / "tls/ca.crt"
        self.gateways = [
            known_gateways.get(url) or Gateway(url, self.admin_key, ca_file) for url in urls
        ]

    def provision_node(self, name: str, role: str) -> tuple[str, Path]:
        """Add a stopped node to `nodes`, and return its address and data directory."""
        host, data_directory = self._create_machine(name, len(self.nodes))
        address = f"{host}:{self.first_port + len(self.nodes) % 100}"
        command = [str(self.binary), "serve", f"--config={self.config_path}", f"--node={name}"]
        self.nodes[name] = Node(name, role, data_directory, command, address=address)
        return address, data_directory

    def _create_machine(self, name: str, index: int) -> tuple[str, Path]:
        return f"127.0.0.{index + 1}", self.directory / "nodes" / name

    def _get_url(self, node: Node) -> str:
        return f"{'http' if node.address.startswith('127.') else 'https'}://{node.address}"
