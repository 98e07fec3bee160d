"""Repeated and overlapping runs of commands, and the files that they must leave alone."""

import json
import signal
import subprocess
from contextlib import contextmanager

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.integration.scenarios import fill_tiers
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_export import read_images
from tests.integration.test_import_files import write_json_lines


def list_build_ids(directory):
    return {path.name.split("-")[0] for path in directory.glob("builds/*")}


def list_cached_files(cluster):
    return {path.name for path in cluster.directory.glob("nodes/hot-*/segments/*.index")}


def test_restored_cluster_reuses_no_id_of_the_original(cluster, tmp_path):
    fill_tiers(cluster, [], make_images(range(100)))
    cluster.gateway.run_rebuild()
    original_files = list_cached_files(cluster)
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    backup_ids = list_build_ids(tmp_path / "backup")
    cluster.gateway.run_rebuild()
    later_ids = list_build_ids(cluster.directory / "store") - backup_ids
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        assert not original_files & wait_until(lambda: list_cached_files(restored), "a download")
        restored.gateway.run_rebuild()
        restored_ids = list_build_ids(restored.directory / "store") - backup_ids
    assert original_files
    assert later_ids
    assert restored_ids
    assert not later_ids & restored_ids


@pytest.fixture(scope="module")
def source(module_cluster):
    fill_tiers(module_cluster, make_images(range(500)), [])
    module_cluster.gateway.wait_for_builds()
    return module_cluster


def make_export_command(cluster, output_directory, *options):
    arguments = ["--config", cluster.config_path, "--output", output_directory, *options]
    return [cluster.binary, "export", *arguments]


@contextmanager
def pause_export(cluster, output_directory, system_call, is_due):
    """Start an export whose first `system_call` of each thread waits until the block ends."""
    injection = f"inject={system_call}:delay_enter=300s:when=1"
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", injection]
    command = [*tracer, *make_export_command(cluster, output_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            wait_until(is_due, "the export's progress")
            yield
        finally:
            process.send_signal(signal.SIGKILL)
            process.communicate()


def test_export_is_refused_beside_a_stalled_run(source, tmp_path):
    output = tmp_path / "out"
    with (
        pause_export(source, output, "sync_file_range", lambda: list(output.glob("*.csv.tmp"))),
        pytest.raises(RuntimeError, match="another export is writing shard 0"),
    ):
        source.run_cli("export", "--output", output)
    assert read_images(output)


def test_stalled_export_leaves_a_recreated_directory_unchanged(source, tmp_path):
    output = tmp_path / "out"
    with pause_export(source, output, "sync_file_range", lambda: list(output.glob("*.csv.tmp"))):
        output.rename(tmp_path / "abandoned")
        source.run_cli("export", "--output", output)
        expected_files = {path: path.read_bytes() for path in output.iterdir()}
    assert {path: path.read_bytes() for path in output.iterdir()} == expected_files


def test_export_keeps_foreign_files(source, tmp_path):
    paths = [tmp_path / "delisted.jsonl", tmp_path / "images-000-of-002.jsonl"]
    for path in paths:
        path.write_text("foreign")
    with pytest.raises(RuntimeError, match=r"would replace .*delisted.jsonl"):
        source.run_cli("export", "--output", tmp_path)
    assert {path: path.read_text() for path in tmp_path.iterdir()} == dict.fromkeys(
        paths, "foreign"
    )
    paths[0].unlink()
    source.run_cli("export", "--output", tmp_path)
    assert paths[1].read_text() == "foreign"


def test_starting_node_deletes_only_its_own_files(cluster):
    temporary_suffix = ".0123456789abcdef.tmp"
    cached_names = [f"999-{0:016}.{suffix}" for suffix in ("index", "masks", "deltas/1")]
    leftover_names = {
        ("builder-0", "builds"): ["7-8.hot", "7-repair-8.cold", "7-recovered-8"],
        ("hot-0", "segments"): cached_names,
        ("cold-0", "segments"): cached_names,
    }
    node_names = [node_name for node_name, _ in leftover_names]
    cluster.kill_nodes(*node_names)
    own_paths, foreign_paths = [], []
    for (node_name, directory_name), names in leftover_names.items():
        directory = cluster.nodes[node_name].data_directory / directory_name
        own_paths += [directory / name for name in (*names, names[0] + temporary_suffix)]
        foreign_paths += [directory / name for name in ("notes.index", "backup/builds/7-8.hot")]
    for path in own_paths + foreign_paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    cluster.start_nodes(*node_names)
    wait_until(lambda: not any(path.exists() for path in own_paths), "the removal of leftovers")
    cluster.wait_until_ready()
    assert [path for path in foreign_paths if not path.exists()] == []


def test_export_that_is_killed_while_it_publishes_can_be_repeated(source, tmp_path):
    tracer = ["strace", "-o", "/dev/null", "-e", "inject=rename:signal=KILL:when=3"]
    subprocess.run([*tracer, *make_export_command(source, tmp_path)], check=False)
    assert (tmp_path / "delisted.jsonl").exists()
    source.run_cli("export", "--output", tmp_path)
    assert not list(tmp_path.glob("*.tmp"))


def test_shards_in_a_new_directory_do_not_join_an_abandoned_export(source, tmp_path):
    command = make_export_command(source, tmp_path / "abandoned", "--shard", "0/2")
    with pytest.raises(RuntimeError):
        run_command("prlimit", "--fsize=20000", "--core=0", *command)
    source.gateway.delete_images([1])
    for shard in ("0/2", "1/2"):
        source.run_cli("export", "--output", tmp_path / "new", "--shard", shard)
    assert read_images(tmp_path / "new").keys() & {0, 1} == {0}


def test_interrupted_shard_is_resumed_in_another_directory(source, tmp_path):
    output = tmp_path / "out"
    source.run_cli("export", "--output", output, "--shard", "1/2")
    command = make_export_command(source, tmp_path / "lost", "--shard", "0/2")
    with pytest.raises(RuntimeError):
        run_command("prlimit", "--fsize=20000", "--core=0", *command)
    source.gateway.delete_images([2])
    source.run_cli("export", "--output", output, "--shard", "0/2", "--resume")
    descriptors = [json.loads(path.read_text()) for path in output.glob("export-*.json")]
    assert descriptors[0]["log_position"] == descriptors[1]["log_position"]
    with pytest.raises(RuntimeError, match="no export in progress lacks shard 0/2"):
        run_command(*command, "--resume")


def test_shards_join_only_the_export_with_their_id(source, tmp_path):
    def export_shard(export_id, shard):
        options = ("--shard", shard, "--export-id", export_id)
        source.run_cli("export", "--output", tmp_path / export_id, *options)

    export_shard("monday", "0/2")
    source.gateway.delete_images([3])
    for export_id, shard in (("tuesday", "1/2"), ("monday", "1/2"), ("tuesday", "0/2")):
        export_shard(export_id, shard)
    assert read_images(tmp_path / "monday").keys() - read_images(tmp_path / "tuesday").keys() == {3}
    with pytest.raises(RuntimeError, match="expected 1 to 64 letters"):
        export_shard("", "0/2")


def test_sharded_export_succeeds_after_the_advised_rebuild(source, tmp_path):
    for path in (source.directory / "store/builds").glob("*.rows"):
        path.unlink()
    with pytest.raises(RuntimeError, match="/v1/admin/rebuild"):
        source.run_cli("export", "--output", tmp_path, "--shard", "0/3")
    source.gateway.run_rebuild()
    source.run_cli("export", "--output", tmp_path, "--shard", "0/3")
    assert 0 in read_images(tmp_path)


def test_export_has_the_versions_that_are_imported_during_its_scan(source, tmp_path):
    def import_versions(image_id, kind, version_count):
        rows = ({"type": kind, "id": image_id + i, "version": 7} for i in range(version_count))
        versions_path = write_json_lines(tmp_path / "versions.jsonl", rows)
        images_path = write_json_lines(tmp_path / "images.jsonl", make_images([image_id]))
        source.run_cli(
            "import", "--as-uploads", "--jsonl", images_path, "--versions", versions_path
        )

    def has_written_versions():
        return any(path.stat().st_size for path in output.glob("*versions.jsonl.tmp"))

    output = tmp_path / "out"
    import_versions(1000, "rules", 200_000)
    tracer = ["strace", "-o", "/dev/null", "-e", "inject=pwrite64:delay_exit=500ms"]
    command = [*tracer, *make_export_command(source, output)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        wait_until(has_written_versions, "the scan of versions")
        # The export stalls at its next system call, and continues when its tracer ends.
        process.send_signal(signal.SIGSTOP)
        try:
            import_versions(999, "rules", 1)
        finally:
            process.kill()
            process.communicate()
    rows = map(json.loads, (output / "versions.jsonl").read_text().splitlines())
    assert ("rules", "999") in {(row["type"], row["id"]) for row in rows}
