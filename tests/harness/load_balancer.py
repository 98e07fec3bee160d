"""HAProxy with deploy/haproxy.cfg, in front of a cluster's gateways."""

import csv
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

from tests.harness.cluster import Cluster
from tests.harness.gateway import Gateway
from tests.harness.polling import wait_until
from tests.harness.processes import REPOSITORY_ROOT, reserve_ports


class LoadBalancer(Gateway):
    def list_used_gateways(self) -> set[str]:
        rows = csv.DictReader(self.send_request("GET", "/balancer;csv").text.splitlines())
        return {row["svname"] for row in rows if row["type"] == "2" and row["status"] == "UP"}


def make_configuration(cluster: Cluster, port: int) -> str:
    """Replace only the example's addresses and certificates."""
    example = (REPOSITORY_ROOT / "deploy/haproxy.cfg").read_text()
    frontend = f"bind 127.0.0.1:{port}\n  stats uri /balancer"
    text = example.replace("bind :443 ssl crt /etc/haproxy/clients.pem", frontend)
    text = text.replace("/etc/kestrel", str(cluster.directory))
    lines = [line for line in text.splitlines() if not line.startswith("  server ")]
    for name, gateway in zip(cluster.get_node_names("gateway"), cluster.gateways, strict=True):
        url = urlsplit(gateway.url)
        lines.append(f"  server {name} {url.netloc} {'ssl' if url.scheme == 'https' else 'no-ssl'}")
    return "\n".join(["global", "  nbthread 1", "  maxconn 256", *lines, ""])


@contextmanager
def run_load_balancer(cluster: Cluster) -> Iterator[LoadBalancer]:
    with reserve_ports() as port:
        path = cluster.directory / "haproxy.cfg"
        path.write_text(make_configuration(cluster, port))
        with subprocess.Popen(["/usr/sbin/haproxy", "-f", path]) as process:
            try:
                balancer = LoadBalancer(f"http://127.0.0.1:{port}", cluster.admin_key)
                names = set(cluster.get_node_names("gateway"))
                wait_until(lambda: balancer.list_used_gateways() == names, "HAProxy")
                yield balancer
            finally:
                process.kill()
