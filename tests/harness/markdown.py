"""Checks the relative links of Markdown files."""

import re
from collections.abc import Iterable
from pathlib import Path

CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_relative_links(path: Path) -> list[str]:
    prose = re.sub(r"`[^`]*`", "", read_prose(path))
    return re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", prose)


def list_anchors(path: Path) -> set[str]:
    """Return the anchors that GitHub derives from the headings of `path`."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(paths: Iterable[Path]) -> list[tuple[Path, str]]:
    """Return each file and link whose target file or heading does not exist."""
    broken_links = []
    for path in paths:
        for link in list_relative_links(path):
            file_name, _, anchor = link.partition("#")
            target = path.parent / file_name if file_name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append((path, link))
    return broken_links
