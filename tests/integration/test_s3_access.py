"""Throttling, credentials, authorities and addressing, against MinIO."""

import itertools
import re
import ssl
import subprocess
import time
from collections import Counter

import pytest

from tests.faults.injectors import FAKETIME_LIBRARY
from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.minio import BUCKET
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.s3_proxy import CONNECTION_RESET, S3Proxy
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers

IMAGES = make_images(range(200))


@pytest.fixture
def proxy(minio):
    with S3Proxy(minio.address) as server:
        yield server


@pytest.fixture(scope="module")
def source(module_cluster):
    fill_tiers(module_cluster, IMAGES[:100], IMAGES[100:])
    return module_cluster


def run_backup(cluster, minio, url, *options):
    key_path = minio.get_settings()["store.credentials_file"]
    return cluster.run_cli("backup", "--output", url, "--credentials-file", key_path, *options)


def fail_first_attempts(proxy, method):
    """Fail the first object's requests five times, which is more than a node's three attempts."""
    faults = [429, 503, 500, CONNECTION_RESET, 503]

    def choose_fault(request):
        if request.command == method and "/builds/" in request.path:
            attempt_counts[request.path] += 1
            if request.path == next(iter(attempt_counts)) and faults:
                return faults.pop()

    attempt_counts = Counter()
    proxy.choose_fault = choose_fault
    return faults


def test_backup_and_restore_outlast_throttling(source, minio, proxy, tmp_path):
    url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}/backup"
    location = [url, "--credentials-file", minio.get_settings()["store.credentials_file"]]
    remaining_faults = fail_first_attempts(proxy, "PUT")
    command = [source.binary, "backup", "--config", source.config_path, "--output", *location]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert not remaining_faults
    assert re.search(r"the object store is unavailable; retrying.*/builds/", result.stderr)

    remaining_faults = fail_first_attempts(proxy, "GET")
    restored = LocalCluster(tmp_path / "new")
    run_command(restored.binary, "local", "--init-only", "--data-dir", restored.directory)
    restored.run_cli("restore", "--input", *location)
    assert not remaining_faults
    with restored:
        assert restored.gateway.count_images() == (100, 100)


def test_import_builds_and_loads_finish_while_requests_are_throttled(start_cluster, minio, proxy):
    url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}"
    cluster = start_cluster(minio.get_settings() | {"store.url": url})
    remaining_faults = fail_first_attempts(proxy, "PUT")
    fail_puts, statuses = proxy.choose_fault, itertools.cycle([None, None, 503])
    proxy.choose_fault = lambda request: fail_puts(request) or next(statuses)
    cluster.run_cli("import", "--synthetic=0:2000")
    assert not remaining_faults
    assert sum(cluster.gateway.count_images()) == 2000


def test_command_retries_a_throttling_store_for_thirty_minutes(source, minio, proxy, tmp_path):
    """The command's clocks run 500 times faster."""
    speedup, paths = 500, []
    proxy.choose_fault = lambda request: paths.append(request.path) or 503
    url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}"
    key_path = minio.get_settings()["store.credentials_file"]
    prefix = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME=+0 x{speedup}"]
    run_command(source.binary, "local", "--init-only", "--data-dir", tmp_path / "new")
    options = [
        "--config",
        tmp_path / "new/cluster.toml",
        "--input",
        url,
        "--credentials-file",
        key_path,
    ]
    started_at = time.monotonic()
    with pytest.raises(
        RuntimeError, match=r"(?s)of 1800 s used.*kestrel: cannot read the backup[^:]*: S3 GET"
    ):
        run_command(*prefix, source.binary, "restore", *options)
    assert (time.monotonic() - started_at) * speedup >= 1790
    assert 3 < len(paths) <= 8 + 1800 / 5


def test_permanent_error_fails_at_the_first_request(source, minio, proxy):
    paths = []
    proxy.choose_fault = lambda request: paths.append(request.path)
    with pytest.raises(RuntimeError, match=r"/absent/.*code=NoSuchBucket"):
        run_backup(source, minio, f"http://127.0.0.1:{proxy.server_port}/absent")
    assert len(paths) == 1


def test_requests_are_signed_with_the_server_time(source, minio):
    prefix = [
        "env",
        f"LD_PRELOAD={FAKETIME_LIBRARY}",
        "FAKETIME=+20m",
        "DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
    ]
    settings = minio.get_settings()
    location = [settings["store.url"], "--credentials-file", settings["store.credentials_file"]]
    run_command(
        *prefix, source.binary, "backup", "--config", source.config_path, "--output", *location
    )
    assert any(key.endswith("backup") for key in minio.list_keys())


def test_session_token_is_signed(source, minio, proxy, tmp_path):
    key_path = tmp_path / "temporary.key"
    key_path.write_text(minio.create_temporary_credentials())
    url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}"
    source.run_cli("backup", "--output", url, "--credentials-file", key_path)
    assert "backup" in minio.list_keys()


def test_secret_key_may_contain_colons(source, minio):
    minio.kill_server()
    minio.set_secret_key("first:second:third:")
    minio.start_server()
    run_backup(source, minio, f"http://{minio.address}/{BUCKET}")
    assert "backup" in minio.list_keys()


def test_virtual_host_addressing(source, minio, proxy):
    # libcurl resolves every name under localhost to loopback itself.
    run_backup(source, minio, f"http://{BUCKET}.localhost:{proxy.server_port}/a", "--virtual-host")
    assert "a/backup" in minio.list_keys()


def test_private_authority(source, minio, monkeypatch):
    tls_directory = source.directory / "tls"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_directory / "gateway-0.crt", tls_directory / "gateway-0.key")
    monkeypatch.delenv("AWS_CA_BUNDLE", raising=False)
    with S3Proxy(minio.address, context) as proxy:
        url = f"https://127.0.0.1:{proxy.server_port}/{BUCKET}"
        with pytest.raises(RuntimeError, match=r"SSL certificate problem.*store.ca_file"):
            run_backup(source, minio, f"{url}/a")
        run_backup(source, minio, f"{url}/a", "--ca-file", tls_directory / "ca.crt")
        monkeypatch.setenv("AWS_CA_BUNDLE", str(tls_directory / "ca.crt"))
        run_backup(source, minio, f"{url}/b")
    assert {"a/backup", "b/backup"} <= minio.list_keys()


def test_running_nodes_trust_an_authority_that_is_added(source, start_cluster, minio, tmp_path):
    old_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    new_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    old_directory, new_directory = source.directory / "tls", tmp_path / "other/tls"
    run_command(source.binary, "local", "--init-only", "--data-dir", new_directory.parent)
    for context, directory in ((old_context, old_directory), (new_context, new_directory)):
        context.load_cert_chain(directory / "gateway-0.crt", directory / "gateway-0.key")
    ca_path = tmp_path / "authorities.pem"
    ca_path.write_text((old_directory / "ca.crt").read_text())
    with S3Proxy(minio.address, old_context) as proxy:
        url = f"https://127.0.0.1:{proxy.server_port}/{BUCKET}"
        cluster = start_cluster(minio.get_settings() | {"store.url": url, "store.ca_file": ca_path})
        fill_tiers(cluster, IMAGES[:100], [])
        with ca_path.open("a") as file:
            file.write((new_directory / "ca.crt").read_text())
        proxy.tls_context = new_context
        proxy.choose_fault = lambda request: (
            CONNECTION_RESET if request.connection.context is old_context else None
        )
        fill_tiers(cluster, IMAGES[100:], [])
        assert cluster.gateway.count_images() == (0, 200)


@pytest.mark.parametrize("protocols", [["http/1.1"], ["h2", "http/1.1"]])
def test_each_connection_verifies_the_certificate_and_uses_http_1(source, minio, protocols):
    tls_directory = source.directory / "tls"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_directory / "gateway-0.crt", tls_directory / "gateway-0.key")
    context.set_alpn_protocols(protocols)
    sessions = []

    def reset_second_request(request):
        connection = request.connection
        sessions.append((connection.session_reused, connection.selected_alpn_protocol()))
        return CONNECTION_RESET if len(sessions) == 2 else None

    with S3Proxy(minio.address, context) as proxy:
        proxy.choose_fault = reset_second_request
        url = f"https://127.0.0.1:{proxy.server_port}/{BUCKET}"
        key_path = minio.get_settings()["store.credentials_file"]
        options = ["--credentials-file", key_path, "--ca-file", tls_directory / "ca.crt"]
        command = [source.binary, "backup", "--config", source.config_path, "--output", url]
        run_command("timeout", "60", *command, *options)
    assert set(sessions) == {(False, "http/1.1")}


def test_first_start_names_the_store_error_and_takes_a_corrected_key(minio, tmp_path):
    key_path = tmp_path / "s3.key"
    settings = minio.get_settings()
    correct_key = settings["store.credentials_file"].read_text()

    class WrongKeyCluster(ServedCluster):
        def bootstrap_cluster(self):
            key_path.write_text("tester:incorrect")
            with pytest.raises(RuntimeError, match="SignatureDoesNotMatch"):
                super().bootstrap_cluster()
            key_path.write_text(correct_key)
            super().bootstrap_cluster()
            key_path.write_text("tester:incorrect")

        def wait_until_ready(self):
            log_path = self.get_log_path("log-0")
            wait_until(lambda: "SignatureDoesNotMatch" in log_path.read_text(), "the store error")
            with pytest.raises(RuntimeError, match="SignatureDoesNotMatch"):
                self.run_cli("status")
            key_path.write_text(correct_key)
            super().wait_until_ready()

    settings["store.credentials_file"] = key_path
    with WrongKeyCluster(tmp_path / "cluster", settings) as cluster:
        fill_tiers(cluster, IMAGES, [])
        assert cluster.gateway.count_images() == (0, 200)
