"""A directory store behind a symbolic link, which a fault replaces atomically."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# The link's target during each fault. The first is a loop, and the second is like a failed mount.
STORE_FAULTS = {"store_unreadable": "link", "store_unmounted": "empty"}


class SwitchedStore:
    def __init__(self, directory: Path) -> None:
        self.path = directory / "link"
        for name in ("objects", "empty"):
            (directory / name).mkdir(parents=True)
        self._set_target("objects")

    @contextmanager
    def inject_fault(self, kind: str) -> Iterator[None]:
        self._set_target(STORE_FAULTS[kind])
        try:
            yield
        finally:
            self._set_target("objects")

    def _set_target(self, name: str) -> None:
        new_link = self.path.with_suffix(".new")
        new_link.symlink_to(name)
        new_link.rename(self.path)
