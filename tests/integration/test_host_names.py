"""The addresses on which a node listens, for several answers to a lookup of its own host name.

Each test runs one node in private namespaces, whose only device is loopback. Needs root or sudo.
"""

import re

import pytest

from tests.harness.processes import KESTREL_BINARY, run_as_root

NODES = [
    *(f"log-{index}=log@m{index}.test:7001" for index in range(3)),
    *("hot=hot@m1.test:7002", "cold=cold@m2.test:7003", "gateway=gateway@m0.test:7004"),
    *("controller=controller@m1.test:7005", "builder=builder@m1.test:7006"),
]
PEER_ENTRIES = ["192.0.2.2 m1.test", "192.0.2.3 m2.test"]
PRELUDE = """
mount -t tmpfs tmpfs "$1" && cd "$1"
touch hosts && mount --bind hosts /etc/hosts
ip link set lo up
ip address add 192.0.2.1 dev lo
ip address add 2001:db8::1 dev lo
serve() { "$0" serve --config cluster/cluster.toml --node "$1"; }
wait_for_socket() {
  timeout 30 sh -c 'until ss -Hltn | grep -qF "$0"; do sleep 0.1; done' "$1"
}
"""


def run_script(directory, entries, script, *settings):
    """`entries` are the lines of /etc/hosts. Every process ends with `script`."""
    options = [f"--node={node}" for node in NODES]
    options += [f"--set={setting}" for setting in (f"store.url={directory}/store", *settings)]
    lines = [
        PRELUDE,
        *(f"echo {entry} >> hosts" for entry in entries),
        f'"$0" init --directory cluster {" ".join(options)}',
        script,
    ]
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child"]
    return run_as_root(*namespaces, "bash", "-ec", "\n".join(lines), KESTREL_BINARY, directory)


@pytest.mark.parametrize("alias", ["127.0.1.1", "::1"])
def test_name_that_resolves_only_to_loopback_is_refused(tmp_path, alias):
    script = 'timeout 30 "$0" serve --config cluster/cluster.toml --node log-0'
    with pytest.raises(RuntimeError, match=f"loopback address {alias} .*node.listen_address"):
        run_script(tmp_path, [f"{alias} m0.test", *PEER_ENTRIES], script)


@pytest.mark.parametrize(
    ("entries", "settings", "expected_socket"),
    [
        (PEER_ENTRIES, ["log-0:node.listen_address=0.0.0.0"], "0.0.0.0:7001"),
        (["2001:db8::1 m0.test", *PEER_ENTRIES], [], "[2001:db8::1]:7001"),
        (["192.0.2.1 m1.test m2.test"], [], "127.0.1.1:7001"),  # One machine.
        ([], [], "127.0.1.1:7001"),  # The other names cannot be resolved.
    ],
)
def test_loopback_alias_is_accepted_unless_it_isolates_the_node(
    tmp_path, entries, settings, expected_socket
):
    script = f"serve log-0 & wait_for_socket '{expected_socket}'; ss -Hltn"
    output = run_script(tmp_path, ["127.0.1.1 m0.test", *entries], script, *settings)
    assert expected_socket in output


@pytest.mark.parametrize("step", [1, -1])
def test_address_family_that_the_first_lookup_omitted_is_added(tmp_path, step):
    first, second = ["192.0.2.1", "2001:db8::1"][::step]
    script = f"""
        serve log-0 & wait_for_socket {first}
        echo {second} m0.test >> hosts
        wait_for_socket {second}; ss -Hltn
    """
    output = run_script(tmp_path, [f"{first} m0.test", *PEER_ENTRIES], script)
    assert first in output
    assert second in output


def test_gateway_with_a_loopback_and_an_external_address_serves_only_https(tmp_path):
    script = """
        serve gateway & wait_for_socket 2001:db8::1
        for host in 127.0.1.1 '[2001:db8::1]'; do for scheme in http https; do
          curl -gsfko /dev/null --noproxy '*' "$scheme://$host:7004/livez" && echo "served:$scheme"
        done; done
    """
    entries = ["127.0.1.1 m0.test", "2001:db8::1 m0.test", *PEER_ENTRIES]
    assert re.findall("served:(.*)", run_script(tmp_path, entries, script)) == ["https", "https"]
