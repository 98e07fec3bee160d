"""The defaults of `kestrel init` and of the deployment script."""

import os
import tomllib

import pytest

from tests.harness.processes import KESTREL_BINARY, REPOSITORY_ROOT, run_command


def run_init(directory, log_hosts, *options):
    """A hot node runs on host 1."""
    nodes = [f"--node=log-{i}=log@127.0.0.{host}:{i + 1}" for i, host in enumerate(log_hosts)]
    nodes.append("--node=hot-0=hot@127.0.0.1:100")
    run_command(KESTREL_BINARY, "init", "--directory", directory, *nodes, *options)


@pytest.mark.parametrize("log_hosts", ["2", "12", "222", "112", "1123", "11123"])
def test_log_that_depends_on_one_of_several_machines_needs_consent(tmp_path, log_hosts):
    with pytest.raises(RuntimeError, match="three or more machines"):
        run_init(tmp_path, log_hosts)
    assert list(tmp_path.iterdir()) == []
    run_init(tmp_path, log_hosts, "--allow-nonredundant-log")


@pytest.mark.parametrize("log_hosts", ["1", "111", "123", "11223"])
def test_single_machine_and_redundant_log_are_accepted(tmp_path, log_hosts):
    run_init(tmp_path, log_hosts)
    assert (tmp_path / "cluster.toml").exists()


def test_deployment_script_gives_each_role_the_key_of_its_policy(tmp_path, monkeypatch):
    (tmp_path / "kestrel").symlink_to(KESTREL_BINARY)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    output = run_command(REPOSITORY_ROOT / "deploy/init-cluster.sh", tmp_path)
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())
    role_settings = config["role_settings"] | {"operator": config["settings"]}
    policies = {path.stem for path in (REPOSITORY_ROOT / "deploy/s3-policies").iterdir()}
    files = {
        role: settings["store"]["credentials_file"] for role, settings in role_settings.items()
    }
    assert files == {name: f"s3-{name}.key" for name in policies - {"backup"}}
    zones = {name: node["settings"]["node"]["zone"] for name, node in config["nodes"].items()}
    assert [zones[f"log-{index}"] for index in range(5)] == list("abcab")
    assert zones["search-5-hot"] == zones["search-5-cold"] == "c"
    assert "s3-log.key (only for log nodes)" in output
    assert f"kestrel bootstrap --config {tmp_path}/cluster.toml" in output
