"""An ext4 file system in a sparse image file, which a test can fill or cut off from power."""

import errno
import os
import shutil
import sys
from pathlib import Path
from typing import Self

from tests.harness.polling import wait_until
from tests.harness.processes import run_as_root

VOLUME_BYTES = 16 << 30
# ioctl(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH) stops all writes to the device.
SHUTDOWN_SCRIPT = (
    "import fcntl, os, struct, sys; "
    "fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))"
)


class Volume:
    """A context manager that mounts a new file system at `mount_point`."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self._image_path = mount_point.with_suffix(".ext4")
        self._filler_path = mount_point / "filler"

    def __enter__(self) -> Self:
        self.mount_point.mkdir(parents=True)
        with self._image_path.open("xb") as image:
            image.truncate(VOLUME_BYTES)
        options = f"root_owner={os.getuid()}:{os.getgid()},lazy_journal_init=1"
        run_as_root("mkfs.ext4", "-q", "-m", 0, "-E", options, self._image_path)
        self._mount()
        return self

    def __exit__(self, *exception: object) -> None:
        run_as_root("umount", "--lazy", self.mount_point)
        self._image_path.unlink()

    def fill_space(self, remaining_bytes: int = 0) -> None:
        """Allocate free blocks. Unwritten extents take no space in the image."""
        with self._filler_path.open("ab") as filler:
            size = VOLUME_BYTES
            while size >= 4096:
                if shutil.disk_usage(self.mount_point).free - size < remaining_bytes:
                    size //= 2
                    continue
                try:
                    os.posix_fallocate(filler.fileno(), self._filler_path.stat().st_size, size)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2

    def free_space(self) -> None:
        self._filler_path.unlink()

    def cut_power(self) -> None:
        """Discard every write that has not reached the device."""
        assert self.mount_point.is_mount(), "the ioctl would stop the enclosing file system"
        run_as_root(sys.executable, "-c", SHUTDOWN_SCRIPT, self.mount_point)

    def restore_power(self) -> None:
        """Mount again, which replays the journal. No process may use the volume."""
        # The kernel releases an exited process's io_uring files asynchronously.
        wait_until(self._try_unmount, f"unmount of {self.mount_point}")
        # The mount namespace of a concurrent `ip netns exec` keeps the stopped file system alive,
        # and mount would attach it again.
        wait_until(
            lambda: not run_as_root("losetup", "--associated", self._image_path),
            f"release of {self._image_path}",
        )
        self._mount()

    def _try_unmount(self) -> bool:
        try:
            run_as_root("umount", self.mount_point)
        except RuntimeError:
            return False
        return True

    def _mount(self) -> None:
        options = "loop,discard,noinit_itable"
        run_as_root("mount", "-o", options, self._image_path, self.mount_point)
