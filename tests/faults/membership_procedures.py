"""Procedures that replace, add, remove, erase and silence nodes."""

import shutil
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

from tests.faults.injectors import FAULTS
from tests.faults.operator_session import (
    DISK_LOSS_FAULTS,
    RESTART_FAULTS,
    STORE,
    TIMEOUT_S,
    OperatorSession,
)
from tests.harness.polling import wait_until

VOTER_TIMEOUT_S = 5


def is_configured(session: OperatorSession, name: str) -> bool:
    return name in tomllib.loads(session.cluster.config_path.read_text())["nodes"]


def list_voters(session: OperatorSession) -> set[str]:
    members = session.get_status()["cluster"]["members"]
    return {member["name"] for member in members if member.get("is_voter")}


def draw_kill_delay(session: OperatorSession) -> float | None:
    return session.random.choice((None, session.random.uniform(0.1, 3)))


def join_node(session: OperatorSession, name: str, *command: str, old_name: str = "") -> None:
    """Run `kestrel node COMMAND`, and start the node once the command has configured it."""
    node = session.cluster.nodes[name]
    with ThreadPoolExecutor(max_workers=1) as executor:
        result = executor.submit(
            session.run_command,
            *("node", *command, f"--address={node.address}", f"--data-dir={node.data_directory}"),
            kill_after_s=draw_kill_delay(session),
            is_finished=lambda _: bool(old_name) and not is_configured(session, old_name),
        )
        wait_until(lambda: result.done() or is_configured(session, name), name, TIMEOUT_S)
        session.cluster.start_nodes(name)
        if session.random.random() < 0.3:
            time.sleep(session.random.uniform(0, 1))
            session.count_fault("kill_joining_node", name)
            session.cluster.restart_nodes(name)
        result.result()
    session.wait_for_nodes(name)


def remove_node(session: OperatorSession, name: str) -> None:
    session.run_command(
        *("node", "remove", name),
        kill_after_s=draw_kill_delay(session),
        is_finished=lambda _: not is_configured(session, name),
    )


def destroy_node(session: OperatorSession, name: str) -> None:
    session.cluster.kill_nodes(name)
    shutil.rmtree(session.cluster.nodes[name].data_directory, ignore_errors=True)


def replace_node(session: OperatorSession, old_name: str) -> None:
    """Replace a node that is dead, or that keeps running until the last fault has ended."""
    role = session.cluster.nodes[old_name].role
    new_name = session.make_name(role)
    session.cluster.provision_node(new_name, role)
    is_dead = session.random.random() < 0.4
    session.count_fault("replace_dead_node" if is_dead else "replace_node", old_name, new_name)
    # A restart waits for a dead replica, and the old replica's disk is the one that may be lost.
    excluded_faults = RESTART_FAULTS if is_dead else DISK_LOSS_FAULTS
    with session.overlap_faults({old_name}, excluded_faults if role == "log" else frozenset()):
        if is_dead:
            destroy_node(session, old_name)
        join_node(session, new_name, "replace", old_name, new_name, old_name=old_name)
    destroy_node(session, old_name)
    del session.cluster.nodes[old_name]


def replace_log_replicas(session: OperatorSession) -> None:
    for name in session.cluster.get_node_names("log"):
        replace_node(session, name)


def replace_other_nodes(session: OperatorSession) -> None:
    for role in ("hot", "cold", session.random.choice(("controller", "builder"))):
        replace_node(session, session.random.choice(session.cluster.get_node_names(role)))


def remove_and_add_nodes(session: OperatorSession) -> None:
    """Give a log replica and a gateway new certificates under their old names."""
    cluster = session.cluster
    for name in (session.random.choice(cluster.get_node_names("log")), "gateway-1"):
        session.count_fault("remove_and_add_node", name)
        with session.overlap_faults({name}, DISK_LOSS_FAULTS):
            remove_node(session, name)
            time.sleep(1)
            destroy_node(session, name)
            join_node(session, name, "add", name, f"--role={cluster.nodes[name].role}")


def fail_log_addition(session: OperatorSession) -> None:
    """Add a replica that never starts. It must not block a restart of all the others."""
    cluster = session.cluster
    replica_names = cluster.get_node_names("log")
    name = session.make_name("log")
    address, _ = cluster.provision_node(name, "log")
    del cluster.nodes[name]
    session.count_fault("failed_addition", name)
    arguments = ("node", "add", name, "--role=log", f"--address={address}", "--timeout=3")
    with (
        session.overlap_faults(excluded_log_faults=RESTART_FAULTS),
        session.start_command(*arguments) as command,
    ):
        exit_code = command.wait_for_exit(session.random.choice((2, TIMEOUT_S)))
        assert exit_code != 0, command.read_output()
    with session.overlap_faults(set(replica_names)):
        cluster.restart_nodes(*replica_names)
        session.wait_for_nodes(*replica_names)
        remove_node(session, name)


@contextmanager
def interrupt_archiving(session: OperatorSession) -> Iterator[None]:
    """In half of the calls, make the store unreadable, so that unarchived records accumulate."""
    has_outage = session.random.random() < 0.5
    with session.store.inject_fault("store_unreadable") if has_outage else nullcontext():
        if has_outage:
            session.count_fault("store_unreadable")
            time.sleep(4)
        yield


def lose_log_data_in_turn(session: OperatorSession, kind: str) -> None:
    """Each replica loses data once the previous one has recovered. Other faults spare them."""
    cluster = session.cluster
    names = cluster.get_node_names("log")
    with session.overlap_faults({*names, STORE}), interrupt_archiving(session):
        for name in session.random.sample(names, len(names)):
            session.count_fault(kind, name)
            cluster.kill_nodes(name)
            if kind == "lost_log_files":
                paths = sorted(cluster.nodes[name].data_directory.glob("replica/*.log"))
                assert paths, f"{name} has no *.log file"
                for path in session.random.choice((paths, paths[:1], paths[-1:], paths[::2])):
                    path.unlink()
            cluster.restart_nodes(name, erase_disk=kind == "erased_log_replica")
            session.wait_for_nodes(name)


def erase_log_replicas(session: OperatorSession) -> None:
    lose_log_data_in_turn(session, "erased_log_replica")


def delete_log_files(session: OperatorSession) -> None:
    lose_log_data_in_turn(session, "lost_log_files")


def silence_log_replica(session: OperatorSession) -> None:
    """One of five replicas is demoted, and readmitted with any disk. One of three stays a voter."""
    cluster = session.cluster
    names = cluster.get_node_names("log")
    name = session.random.choice(names)
    others = set(names) - {name}
    kind = session.random.choice(("kill", "pause", "partition", "empty_disk"))
    wait_until(lambda: list_voters(session) == set(names), "every replica votes", TIMEOUT_S)
    session.count_fault(f"long_{kind}", name)
    with FAULTS[kind](cluster, [name], session.random):
        with session.overlap_faults({name}, RESTART_FAULTS):
            time.sleep(2 * VOTER_TIMEOUT_S)
        if len(names) == 3:
            assert name in list_voters(session), f"{name} of 3 replicas was demoted"
        else:
            wait_until(lambda: list_voters(session) == others, f"demotion of {name}", TIMEOUT_S)
            session.count_fault("restart_after_demotion", *others)
            with session.overlap_faults(set(names)):
                cluster.restart_nodes(*others)
                session.wait_for_nodes(*others)
            with session.overlap_faults({name}):
                time.sleep(3)
    with session.overlap_faults({name}, DISK_LOSS_FAULTS):
        session.wait_for_nodes(name)
        wait_until(lambda: name in list_voters(session), f"readmission of {name}", TIMEOUT_S)
