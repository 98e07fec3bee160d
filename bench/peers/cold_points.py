"""What the two processes of the cold comparison share."""

from typing import TypedDict

QUERY_COUNT = 1000


class Point(TypedDict):
    """The cost of one search."""

    reads: float
    rounds: float
    cpu_us: float


# By target recall, then by the name of an index's setting.
Points = dict[str, dict[str, Point]]
