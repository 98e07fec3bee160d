"""Checks the direction of includes between the layers of src/. Usage: check_layers.py DIRECTORY"""

import graphlib
import re
import sys
from collections import defaultdict
from pathlib import Path, PurePosixPath

LOWER_LAYERS = {
    "base": set(),
    "io": {"base"},
    "index": {"base"},
    "cluster": {"base", "io"},
    "roles": {"base", "io", "index", "cluster"},
    "tools": {"base", "io", "index", "cluster", "roles"},
}
INCLUDE_PATTERN = re.compile(r'^#include "([^"]+)"', re.MULTILINE)


def is_include_allowed(source: PurePosixPath, header: PurePosixPath) -> bool:
    """A file includes lower layers and its own. A role includes no other role."""
    layer = source.parts[0]
    if header.parts[0] != layer:
        return header.parts[0] in LOWER_LAYERS.get(layer, ())
    return layer != "roles" or header.parts[1] == source.parts[1]


def find_violations(source_directory: Path) -> list[str]:
    """Unit tests are exempt, because they may use any library to set up their input."""
    violations = []
    dependencies = defaultdict(set)
    for path in sorted(source_directory.rglob("*")):
        if path.suffix not in (".cc", ".h") or path.stem.endswith("_test"):
            continue
        source = PurePosixPath(path.relative_to(source_directory))
        for header in map(PurePosixPath, INCLUDE_PATTERN.findall(path.read_text())):
            if not is_include_allowed(source, header):
                violations.append(f"{source} must not include {header}")
            elif header.parent != source.parent:
                dependencies[str(source.parent)].add(str(header.parent))
    try:
        graphlib.TopologicalSorter(dependencies).prepare()
    except graphlib.CycleError as error:
        violations.append(f"include cycle: {' -> '.join(reversed(error.args[1]))}")
    return violations


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(sys.argv[1]))) or None)
