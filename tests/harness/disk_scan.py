"""Searches every byte of every file for the stored forms of vectors, values and IDs."""

import os
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

MIN_PATTERN_SIZE = 6


def encode_vector(vector: Sequence[float]) -> list[bytes]:
    """Return four parts of the float16 form, in case the server rounds one differently."""
    stored = (np.array(vector) / np.linalg.norm(vector)).astype("<f2").tobytes()
    return [stored[offset : offset + 32] for offset in range(0, len(stored), 32)]


def encode_varint(number: int) -> bytes:
    groups = [number >> shift & 0x7F for shift in range(0, max(number.bit_length(), 1), 7)]
    return bytes([*(group | 0x80 for group in groups[:-1]), groups[-1]])


def encode_id(number: int) -> list[bytes]:
    return [encode_varint(number), struct.pack("<Q", number)]


def encode_integer_value(number: int) -> list[bytes]:
    """Return the form in the log of a positive value, with the tag of its field."""
    return [b"\x10" + encode_varint(2 * number)]


def list_files(directories: Iterable[Path]) -> Iterator[Path]:
    for directory in directories:
        for parent, _, names in os.walk(directory):
            yield from (Path(parent, name) for name in names)


def scan_files(
    directories: Iterable[Path], patterns: Mapping[str, Sequence[bytes]]
) -> dict[str, list[Path]]:
    """Return, for each label of `patterns`, the files that hold one of its byte strings."""
    labels = {pattern: label for label, forms in patterns.items() for pattern in forms}
    assert min(map(len, labels)) >= MIN_PATTERN_SIZE, "random bytes could match a shorter pattern"
    paths = defaultdict(list)
    for path in list_files(directories):
        with suppress(FileNotFoundError):
            contents = path.read_bytes().rstrip(b"\0") + bytes(8)  # The log reserves 16 MiB.
            for label in {label for pattern, label in labels.items() if pattern in contents}:
                paths[label].append(path)
    return dict(paths)
