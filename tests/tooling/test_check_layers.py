import pytest

from scripts.check_layers import find_violations


def write_include(directory, source, header):
    path = directory / source
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f'#include "{header}"\n')


@pytest.mark.parametrize(
    ("source", "header", "is_allowed"),
    [
        ("roles/gateway/a.cc", "roles/gateway/query/b.h", True),
        ("roles/gateway/a.cc", "index/hot/b.h", True),
        ("index/hot/a_test.cc", "tools/synthetic/b.h", True),
        ("roles/builder/a.cc", "roles/controller/planner/b.h", False),
        ("cluster/visibility/a.h", "index/common/b.h", False),
        ("index/cold/a.cc", "io/store/b.h", False),
        ("base/a.h", "io/rpc/b.h", False),
        ("unknown/a.cc", "base/b.h", False),
    ],
)
def test_includes_point_downward(tmp_path, source, header, is_allowed):
    write_include(tmp_path, source, header)
    expected = [] if is_allowed else [f"{source} must not include {header}"]
    assert find_violations(tmp_path) == expected


def test_cycle_within_a_layer_is_reported(tmp_path):
    write_include(tmp_path, "io/rpc/a.h", "io/http/b.h")
    write_include(tmp_path, "io/http/b.h", "io/rpc/a.h")
    [violation] = find_violations(tmp_path)
    assert violation.startswith("include cycle: io/")
