"""The shell examples of the guides print what the manual shows."""

import os
import re
import subprocess
from pathlib import Path

from tests.harness.processes import REPOSITORY_ROOT

EXAMPLE = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.DOTALL)
# Log positions, measured times, node numbers, and the digits of a score beyond the second.
VARIABLE_TEXT = re.compile(r'\d{12}|"took_ms":[\d.]+|hot-\d|(?<=\.\d\d)\d+')


def test_tutorial_and_guides_print_the_documented_output(cluster):
    pages = [REPOSITORY_ROOT / f"docs/{name}.md" for name in ("tutorial", "search", "writes")]
    # The fixture replaces the first example. test_change_feed.py runs the last section.
    text = "".join(page.read_text() for page in pages).split("## Change feed")[0]
    commands, outputs = zip(*EXAMPLE.findall(text)[1:], strict=True)
    environment = os.environ | {
        "PATH": f"{Path(cluster.binary).parent}:{os.environ['PATH']}",
        "KESTREL_URL": cluster.gateway.url,
        "KESTREL_KEY": cluster.admin_key,
    }
    result = subprocess.run(
        ["bash", "-ec", "".join(commands)], env=environment, capture_output=True, text=True
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert VARIABLE_TEXT.sub("", result.stdout) == VARIABLE_TEXT.sub("", "".join(outputs))
