"""Nodes in a container, with encrypted keys, and started before the log."""

import os
import shutil
import signal
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, ROOT_PREFIX, run_as_root, run_command
from tests.harness.served_cluster import ServedCluster

ENCRYPTION_OPTIONS = {"pkcs8": ["-aes128"], "traditional": ["-aes128", "-traditional"]}
ENCRYPTED_KEY_ERROR = "the private key is encrypted"


def encrypt_key(path, key_format):
    options = [*ENCRYPTION_OPTIONS[key_format], "-passout", "pass:example"]
    path.write_text(run_command("openssl", "pkey", "-in", path, *options))


def get_last_descendant(pid):
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return get_last_descendant(int(children[0])) if children else pid


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_every_role_ends_on_a_signal_as_process_1(start_cluster, signal_number):
    cluster = start_cluster({"gateway.drain_s": 0})
    prefix = [*ROOT_PREFIX, "unshare", "--pid", "--kill-child", f"--setuid={os.getuid()}"]
    for name in ("gateway-1", "hot-1", "cold-1", "log-2", "controller-1", "builder-0"):
        cluster.kill_nodes(name)
        with subprocess.Popen(prefix + cluster.nodes[name].command) as wrapper:
            try:
                cluster.wait_for_nodes({name})
                pid = get_last_descendant(wrapper.pid)
                assert f"NSpid:\t{pid}\t1\n" in Path(f"/proc/{pid}/status").read_text()
                os.kill(pid, signal_number)
                is_drain = (name, signal_number) == ("gateway-1", signal.SIGTERM)
                assert wrapper.wait(30) == (0 if is_drain else 128 + signal_number)
            finally:
                if wrapper.poll() is None:
                    run_as_root("kill", "-KILL", get_last_descendant(wrapper.pid))


@pytest.mark.parametrize("key_format", ENCRYPTION_OPTIONS)
@pytest.mark.parametrize(
    ("key_name", "arguments"),
    [("hot-0", ["serve", "--node=hot-0"]), ("admin", ["status"])],
)
def test_encrypted_key_is_refused_without_a_prompt(key_name, arguments, key_format, tmp_path):
    directory = tmp_path / "cluster"
    run_command(KESTREL_BINARY, "local", "--init-only", "--data-dir", directory)
    encrypt_key(directory / f"tls/{key_name}.key", key_format)
    with pytest.raises(RuntimeError, match=f"tls/{key_name}.key.*{ENCRYPTED_KEY_ERROR}") as error:
        run_command(KESTREL_BINARY, *arguments, "--config", directory / "cluster.toml")
    assert "pass phrase" not in str(error.value)


def test_encrypted_authority_is_refused_without_a_prompt(cluster):
    encrypt_key(cluster.directory / "tls/ca.key", "pkcs8")
    with pytest.raises(RuntimeError, match=ENCRYPTED_KEY_ERROR) as error:
        cluster.run_cli("rotate-certificate")
    assert "pass phrase" not in str(error.value)


def test_gateway_keeps_its_certificate_while_the_new_key_is_encrypted(cluster):
    tls_directory, name = cluster.directory / "tls", "gateway-1"
    paths = {suffix: cluster.directory / f"https.{suffix}" for suffix in ("crt", "key")}

    def install_pair(source_name):
        for suffix, path in paths.items():
            shutil.copy(tls_directory / f"{source_name}.{suffix}", path)

    def is_presented(source_name):
        actual = ssl.get_server_certificate(("127.0.0.1", cluster.first_port + 1), timeout=10)
        return actual == (tls_directory / f"{source_name}.crt").read_text()

    install_pair(name)
    with cluster.config_path.open("a") as file:
        file.write(f"[nodes.{name}.settings.gateway]\n")
        file.write(f"certificate_file = '{paths['crt']}'\nprivate_key_file = '{paths['key']}'\n")
    cluster.restart_nodes(name)
    cluster.wait_for_nodes({name})
    encrypt_key(paths["key"], "pkcs8")
    log_path = cluster.get_log_path(name)
    wait_until(lambda: ENCRYPTED_KEY_ERROR in log_path.read_text(), "a warning about the key")
    assert "pass phrase" not in log_path.read_text()
    assert is_presented(name)
    install_pair("gateway-0")
    wait_until(lambda: is_presented("gateway-0"), "the next certificate")


class LateLogCluster(ServedCluster):
    """Two of the three log replicas start more than one store check interval late."""

    def start_nodes(self, *names):
        late_names = {"log-1", "log-2"}
        super().start_nodes(*set(names) - late_names)
        time.sleep(7)
        super().start_nodes(*late_names)


def test_new_cluster_reports_no_store_error_before_its_log_opens(start_cluster):
    cluster = start_cluster(cluster_type=LateLogCluster)
    assert [node for node in cluster.gateway.get_status()["nodes"] if "store_error" in node] == []
    for name in cluster.nodes:
        log_text = cluster.get_log_path(name).read_text()
        assert "object store" not in log_text
        assert "Z error " not in log_text
