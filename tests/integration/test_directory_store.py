"""Faults and permissions of a directory store."""

import os
import shutil
import signal
import subprocess

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import run_as_root, run_command
from tests.integration.scenarios import fill_tiers


@pytest.fixture(scope="module")
def source(module_cluster):
    fill_tiers(module_cluster, make_images(range(100)), [])
    module_cluster.gateway.wait_for_builds()
    return module_cluster


def make_backup_command(cluster, output_directory):
    return [cluster.binary, "backup", "--config", cluster.config_path, "--output", output_directory]


@pytest.mark.parametrize(("failed_reads", "is_damaged"), [("1..2", False), ("1+", True)])
def test_only_a_lasting_read_error_is_damage(source, tmp_path, failed_reads, is_damaged):
    paths = [f"--trace-path={path}" for path in source.directory.glob("store/builds/*.rows")]
    tracer = ["strace", "-f", *paths, "-e", f"inject=pread64:error=EIO:when={failed_reads}"]
    command = [source.binary, "export", "--config", source.config_path, "--output", tmp_path]
    result = subprocess.run([*tracer, *command], capture_output=True, text=True, check=False)
    assert "INJECTED" in result.stderr
    assert (result.returncode != 0) == is_damaged
    assert ("/v1/admin/rebuild repairs" in result.stderr) == is_damaged


def test_backup_waits_for_an_absent_store(source, tmp_path):
    store_directory = source.directory / "store"
    moved_directory = store_directory.rename(source.directory / "unmounted")
    command = make_backup_command(source, tmp_path / "backup")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        has_retried = any("retrying" in line for line in process.stderr)
        moved_directory.rename(store_directory)
        process.communicate()
    assert (has_retried, process.returncode) == (True, 0)


def test_killed_backup_leaves_no_temporary_file(source, tmp_path, monkeypatch):
    (tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", "inject=sync_file_range:signal=KILL"]
    with pytest.raises(RuntimeError):
        run_command(*tracer, *make_backup_command(source, tmp_path / "backup"))
    assert sum(path.stat().st_size for path in (tmp_path / "temporary").iterdir()) == 0


def test_objects_that_root_writes_belong_to_the_owner_of_the_directory(source, tmp_path):
    output, owner_id = tmp_path / "backup", os.getuid() or 65534
    output.mkdir()
    os.chown(output, owner_id, -1)
    run_as_root(*make_backup_command(source, output))
    assert {path.stat().st_uid for path in output.rglob("*")} == {owner_id}


def test_backup_accepts_a_damaged_section_that_no_segment_uses(start_cluster, tmp_path):
    cluster = start_cluster({"controller.scrub_interval_s": 1})
    cluster.run_cli("import", "--synthetic=0:2000", "--cold-partitions", 2)
    cluster.gateway.wait_for_builds()
    paths = cluster.directory.glob("store/builds/*-import-*.rows")
    path = max(paths, key=lambda path: int(path.name.split("-")[0]))
    with path.open("r+b") as file:
        file.seek(-8, os.SEEK_END)
        file.write(b"damaged!")
    wait_until(lambda: list(path.parent.glob("*-repair-*.cold")), "the repair")
    cluster.gateway.wait_for_builds()
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    assert (tmp_path / "backup/builds" / path.name).exists()


def test_missing_files_are_reported_until_they_return(start_cluster, tmp_path):
    cluster = start_cluster({"controller.gc_delay_s": 1})
    cluster.run_cli("import", "--synthetic=0:200")
    cluster.gateway.wait_for_builds()

    def is_reported():
        problems = cluster.gateway.get_status()["problems"]
        return any(
            "incomplete_segments" in problem["message"] and "outdated copy" in problem["message"]
            for problem in problems
        )

    builds_directory = cluster.directory / "store/builds"
    builds_directory.rename(tmp_path / "moved")
    wait_until(is_reported, "the report of missing files")
    shutil.copytree(tmp_path / "moved", builds_directory, dirs_exist_ok=True, copy_function=os.link)
    wait_until(lambda: not is_reported(), "the end of the problem")


def test_status_needs_no_store_credentials(source):
    settings = '"store.url" = "http://127.0.0.1:1/bucket"\n"store.credentials_file" = "absent.key"'
    config_path = source.directory / "operator.toml"
    text = source.config_path.read_text()
    config_path.write_text(f"{text}\n[settings]\n{settings}\n")
    assert "log-0" in run_command(source.binary, "status", "--config", config_path)
    with pytest.raises(RuntimeError, match=r"absent\.key"):
        run_command(source.binary, "import", "--abort", "--config", config_path)


def test_node_starts_while_the_store_hangs(source):
    """strace delays each system call on the store's directory beyond the end of the test."""
    source.kill_nodes("hot-0")
    tracer = ["strace", "-D", "-f", "-o", "/dev/null", "-P", source.directory / "store"]
    tracer += ["-e", "inject=%file:delay_enter=300s"]
    command = [source.binary, "serve", "--config", source.config_path, "--node", "hot-0"]
    log_path = source.directory / "traced.log"
    with (
        log_path.open("w") as log_file,
        subprocess.Popen(
            [*tracer, *command], stdout=log_file, stderr=log_file, start_new_session=True
        ) as process,
    ):
        try:
            wait_until(lambda: "segment_id=" in log_path.read_text(), "a loaded segment")
        finally:
            os.killpg(process.pid, signal.SIGKILL)
