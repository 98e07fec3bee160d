"""A private network with one namespace for each node. It has no route to any other network."""

from collections.abc import Collection
from contextlib import ExitStack

from tests.harness.processes import run_as_root


class Network(ExitStack):
    """`index`, from 0 to 99, must be reserved by the caller. It selects the subnet and the names.

    The bridge has its own namespace, so that the machine's firewall does not see its traffic.
    """

    def __init__(self, index: int) -> None:
        super().__init__()
        self._prefix = f"kestrel-test{index}"
        self._subnet = f"198.18.{index}"  # RFC 2544 reserves 198.18.0.0/15 for tests.
        self.hosts: dict[str, str] = {}
        self._owner_names: dict[str, str] = {}  # Name -> the name whose namespace it shares.

    def create_switch(self) -> None:
        """Create the bridge and connect the test process to it."""
        for line in run_as_root("ip", "netns", "list").splitlines():
            if line.startswith(f"{self._prefix}-"):  # Left by a test process that was killed.
                run_as_root("ip", "netns", "delete", line.split()[0])
        self._create_namespace("switch")
        self._run_ip("switch", "link add bridge0 type bridge", "link set bridge0 up")
        peer = ("peer", "name", "client", "netns", self.get_namespace("switch"))
        run_as_root("ip", "link", "add", self._prefix, "up", "type", "veth", *peer)
        self.callback(run_as_root, "ip", "link", "delete", self._prefix)
        run_as_root("ip", "address", "add", f"{self._subnet}.254/24", "dev", self._prefix)
        self._run_ip("switch", "link set client master bridge0 up")

    def add_host(self, name: str) -> str:
        number = len(self.hosts) + 1
        self.hosts[name] = f"{self._subnet}.{number}"
        self._create_namespace(name)
        self._run_ip(
            "switch",
            f"link add port{number} type veth peer name eth0 netns {self.get_namespace(name)}",
            f"link set port{number} master bridge0 up",
        )
        address = f"address add {self.hosts[name]}/24 dev eth0"
        self._run_ip(name, address, "link set eth0 up", "link set lo up")
        return self.hosts[name]

    def share_host(self, name: str, owner_name: str) -> str:
        """Give `name` the namespace and address of `owner_name`. Network faults then hit both."""
        self._owner_names[name] = owner_name
        self.hosts[name] = self.hosts[owner_name]
        return self.hosts[name]

    def get_namespace(self, name: str) -> str:
        return f"{self._prefix}-{self._owner_names.get(name, name)}"

    def drop_packets(
        self,
        table: str,
        senders: Collection[str],
        receivers: Collection[str],
        sends_reset: bool = False,
    ) -> None:
        """Add a rule to the nftables `table` of each receiver. Senders get no error by default."""
        action = "meta l4proto tcp reject with tcp reset" if sends_reset else "drop"
        addresses = ", ".join({self.hosts[name] for name in senders})
        rules = (
            f"add table ip {table}\n"
            f"add chain ip {table} input {{ type filter hook input priority 0; }}\n"
            f"add rule ip {table} input ip saddr {{ {addresses} }} {action}\n"
        )
        for name in receivers:
            self._run_nft(name, rules)

    def accept_packets(self, table: str, receivers: Collection[str]) -> None:
        for name in {self._owner_names.get(name, name) for name in receivers}:
            self._run_nft(name, f"delete table ip {table}\n")

    def limit_sending_rate(self, name: str, rate: str | None) -> None:
        """`rate` has a unit of tc, such as "2mbit". None removes the limit."""
        change = f"add dev eth0 root tbf rate {rate} burst 32k latency 300ms"
        arguments = (change if rate else "delete dev eth0 root").split()
        run_as_root("tc", "-netns", self.get_namespace(name), "qdisc", *arguments)

    def _create_namespace(self, name: str) -> None:
        run_as_root("ip", "netns", "add", self.get_namespace(name))
        self.callback(run_as_root, "ip", "netns", "delete", self.get_namespace(name))

    def _run_ip(self, name: str, *commands: str) -> None:
        script = "".join(f"{command}\n" for command in commands)
        run_as_root("ip", "-netns", self.get_namespace(name), "-batch", "-", input_text=script)

    def _run_nft(self, name: str, script: str) -> None:
        namespace = self.get_namespace(name)
        run_as_root("ip", "netns", "exec", namespace, "nft", "--file", "-", input_text=script)
