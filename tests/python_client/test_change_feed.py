"""A feed in random order with repeats leaves every product and rule in its newest state."""

import json
import os
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from change_feed import apply_event, apply_events, find_differences, parse_rules
from kestrel_search import Client
from tests.harness.images import make_vector
from tests.harness.polling import wait_until
from tests.integration.test_backup import prepare_restored_cluster

ROOT = Path(__file__).parents[2]
PRODUCT_COUNT, MERCHANT_COUNT = 300, 20


def make_event(kind, item_id, sequence, generator):
    event = {"type": kind, "id": item_id, "sequence": sequence}
    if kind == "rules":
        mode = generator.choice(["public", "approved_only", "suspended"])
        return event | {"mode": mode, "blocked_buyers": [sequence]}
    if kind == "listing":
        return event | {"listed": generator.random() < 0.5}
    if kind == "deletion":
        return event
    # The category identifies the event that an image came from.
    images = [
        {"image_id": 4 * item_id + index, "category_id": sequence}
        | {"vector": make_vector(4 * sequence + index)}
        for index in generator.sample(range(4), generator.randint(1, 3))
    ]
    return event | {"merchant_id": item_id % MERCHANT_COUNT, "images": images}


def make_history(change_count, generator):
    """Return the events that create the catalog, followed by random changes."""
    items = [("rules", index) for index in range(MERCHANT_COUNT)]
    items += [("images", index) for index in range(PRODUCT_COUNT)]
    for kind in generator.choices(
        ["images", "deletion", "listing", "rules"], [5, 1, 4, 1], k=change_count
    ):
        items.append(
            (kind, generator.randrange(MERCHANT_COUNT if kind == "rules" else PRODUCT_COUNT))
        )
    return [make_event(*item, sequence, generator) for sequence, item in enumerate(items)]


def compute_state(events):
    """Return the rules, the images as rows of an import, and the delisted products."""
    rules, images, delisted_ids = {}, {}, set()
    for event in events:
        if event["type"] == "rules":
            rules[event["id"]] = event
        elif event["type"] == "listing":
            (delisted_ids.discard if event["listed"] else delisted_ids.add)(event["id"])
        else:
            owner = {"product_id": event["id"], "merchant_id": event["id"] % MERCHANT_COUNT}
            images[event["id"]] = [image | owner for image in event.get("images", ())]
    return rules, [image for rows in images.values() for image in rows], delisted_ids


def write_json_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def write_snapshot(directory, events):
    """Return the options of `kestrel import`."""
    rules, images, delisted_ids = compute_state(events)
    rule_rows = (
        {"merchant_id": key, "mode": rule["mode"], "blocked_buyers": rule["blocked_buyers"]}
        for key, rule in rules.items()
    )
    delisted_rows = ({"product_id": product_id} for product_id in delisted_ids)
    return [
        f"--jsonl={write_json_lines(directory / 'images.jsonl', images)}",
        f"--visibility={write_json_lines(directory / 'rules.jsonl', rule_rows)}",
        f"--delisted={write_json_lines(directory / 'delisted.jsonl', delisted_rows)}",
    ]


def shuffle_with_repeats(events, generator):
    deliveries = events + generator.choices(events, k=len(events) // 3)
    generator.shuffle(deliveries)
    return deliveries


def create_clients(cluster):
    return [Client(gateway.url, cluster.admin_key) for gateway in cluster.gateways * 3]


def get_commit_position(cluster):
    return int(cluster.gateway.get_status()["commit_position"])


def deliver_events(cluster, events, *faults):
    """Apply `events` through every gateway, and run each fault while some of them are in flight."""
    clients = create_clients(cluster)
    with ThreadPoolExecutor(len(clients) * len(faults)) as executor:
        consumers = []
        for fault_index, run_fault in enumerate(faults):
            share = events[fault_index :: len(faults)]
            start_position = get_commit_position(cluster)
            consumers += [
                executor.submit(apply_events, client, share[index :: len(clients)])
                for index, client in enumerate(clients)
            ]
            wait_until(
                lambda p=start_position: get_commit_position(cluster) > p + 5, "writes", 60, 0.005
            )
            run_fault()
        assert sum(consumer.result().total() for consumer in consumers) == len(events)


def assert_state(cluster, events):
    rules, images, delisted_ids = compute_state(events)
    client, position = create_clients(cluster)[0], get_commit_position(cluster)
    assert sum(cluster.gateway.count_images(position)) == len(images)
    actual_images = {
        (image.image_id, image.product_id, image.category_id, image.listed)
        for merchant_id in rules
        for image in client.list_images(merchant_id, min_log_position=position)
    }
    assert actual_images == {
        (
            row["image_id"],
            row["product_id"],
            row["category_id"],
            row["product_id"] not in delisted_ids,
        )
        for row in images
    }
    for merchant_id, event in rules.items():
        assert client.get_rules(merchant_id, min_log_position=position) == parse_rules(event)


def assert_events_are_stale(cluster, events):
    clients = create_clients(cluster)
    with ThreadPoolExecutor(16) as executor:
        results = executor.map(lambda event: apply_event(random.choice(clients), event), events)
        assert [result.stale_ids for result in results] == [[event["id"]] for event in events]


@pytest.mark.parametrize("seed", [1, 2])
def test_feed_converges_across_faults_an_import_and_a_restore(start_cluster, tmp_path, seed):
    generator = random.Random(seed)
    history = make_history(1500, generator)
    feed = history[500:]  # It begins before the snapshot.
    import_options = write_snapshot(tmp_path, history[:900])
    deliveries = shuffle_with_repeats(feed, generator)
    # Small chunks make the replicas take snapshots and trim their logs.
    cluster = start_cluster({"log.trim": seed == 1, "log.chunk_kb": 1})

    def restart_leader(erase_disk=False):
        cluster.restart_nodes(cluster.gateway.get_log_leader(), erase_disk=erase_disk)
        cluster.wait_until_ready()

    def restart_cluster():
        cluster.restart_nodes(*cluster.nodes)
        cluster.wait_until_ready()

    def import_snapshot():
        cluster.run_cli("import", *import_options)

    deliver_events(cluster, deliveries[:600], restart_leader, import_snapshot)
    deliver_events(cluster, deliveries[600:1200], lambda: restart_leader(True), restart_cluster)
    assert_events_are_stale(cluster, deliveries[:1200:3])
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        assert_events_are_stale(restored, deliveries[1:1200:3])
        deliver_events(restored, deliveries[1200:], restored.gateway.run_rebuild)
        assert_state(restored, history)


def test_documented_commands_migrate_a_catalog(cluster, tmp_path):
    generator = random.Random(3)
    history = make_history(200, generator)
    write_snapshot(tmp_path, history[:400])
    events_path = write_json_lines(
        tmp_path / "events.jsonl", shuffle_with_repeats(history[350:], generator)
    )
    section = (ROOT / "docs/writes.md").read_text().split("## Change feed")[1]
    script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
    environment = os.environ | {
        "PATH": f"{Path(cluster.binary).parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": f"{ROOT}/clients/python:{ROOT}/clients/python/examples",
        "KESTREL_URL": ",".join(gateway.url for gateway in cluster.gateways),
    }

    def run_script(text):
        command = ["bash", "-ec", text.replace("cluster.toml", str(cluster.config_path))]
        return subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True
        )

    result = run_script(script)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.endswith("differences=0\n")
    assert_state(cluster, history)

    write_json_lines(events_path, [make_event("rules", 0, 10_000, generator)])
    result = run_script(
        f"KESTREL_KEY={cluster.admin_key} python -m change_feed verify < events.jsonl"
    )
    assert (result.returncode, result.stdout.splitlines()[-1]) == (1, "differences=1")


def test_attributes_reach_their_newest_values_in_any_order(cluster):
    generator = random.Random(1)
    client = Client(cluster.gateway.url, cluster.admin_key)
    client.declare_attribute("price", "integer")
    client.declare_attribute("colors", "tags")
    for merchant_id in range(MERCHANT_COUNT):
        apply_event(client, make_event("rules", merchant_id, 0, generator))
    events, expected_values = [], {}
    for sequence in range(240):
        product_id = sequence % 40
        values = {"price": sequence, "colors": generator.choice([None, ["red"]])}
        event = make_event("images", product_id, sequence, generator)
        if sequence >= 40 and generator.random() < 0.6:
            event = {"type": "attributes", "id": product_id, "sequence": sequence}
        events.append(event | {"attributes": values})
        expected_values[product_id] = {name: x for name, x in values.items() if x is not None}
    counts = apply_events(client, generator.sample(events, len(events)))
    assert counts["stale"] > 0 and counts["invalid"] == 0
    for product_id, values in expected_values.items():
        for image in client.list_product_images(product_id):
            assert client.get_image(image.image_id).attributes == values
    assert list(find_differences(client, events)) == []
    cluster.gateway.change_attributes("product", [7], unset=["price"])
    assert [event["id"] for event in find_differences(client, events)] == [7]
