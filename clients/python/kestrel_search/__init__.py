"""Client for the Kestrel photo search service."""

from kestrel_search.client import Client
from kestrel_search.errors import ApiError, KestrelError, UnavailableError
from kestrel_search.models import (
    Attempt,
    Attribute,
    AttributeChange,
    Buyer,
    Counts,
    Coverage,
    CoverageRange,
    Erasure,
    Hit,
    Image,
    Rules,
    SearchResult,
    VisibilityChange,
    WriteResult,
)
from kestrel_search.projection import Projection

__all__ = [
    "ApiError",
    "Attempt",
    "Attribute",
    "AttributeChange",
    "Buyer",
    "Client",
    "Counts",
    "Coverage",
    "CoverageRange",
    "Erasure",
    "Hit",
    "Image",
    "KestrelError",
    "Projection",
    "Rules",
    "SearchResult",
    "UnavailableError",
    "VisibilityChange",
    "WriteResult",
]
