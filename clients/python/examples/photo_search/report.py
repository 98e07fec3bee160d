"""Renders each query photo beside its hits as one self-contained HTML page."""

import base64
import html
import struct
import zlib
from collections.abc import Sequence

from .fashion_mnist import CLASS_NAMES, CREDIT, Pixels, read_photos
from .pipeline import FIRST_CATEGORY_ID, QueryResult

PAGE_HEADER = """<!doctype html>
<html lang="en">
<meta charset="utf-8">
<title>Kestrel photo search</title>
<style>
  body { font: 12px sans-serif; margin: 24px }
  section { display: flex; gap: 8px; margin: 12px 0 }
  figure { flex: none; width: 90px; margin: 0; overflow-wrap: anywhere }
  img { width: 84px; border: 3px solid white; filter: invert(1) }
  .query { margin-right: 24px; font-weight: bold }
  .mismatch { color: #b00020 }
</style>
<h1>Kestrel photo search</h1>
"""


def render_page(results: Sequence[QueryResult]) -> str:
    catalog_photos = read_photos("train")
    legend = "Each row shows a query, then its hits. Red text marks a hit of another category."
    rows = (_render_row(result, catalog_photos) for result in results)
    return "\n".join([PAGE_HEADER, f"<p>{legend} {CREDIT}</p>", *rows])


def _render_row(result: QueryResult, catalog_photos: Pixels) -> str:
    query = result.query
    figures = [
        _render_figure(query.photo, "query", query.name, _get_category_name(query.category_id))
    ]
    figures += [
        _render_figure(
            catalog_photos[hit.image_id],
            "hit" if query.category_id in (None, hit.category_id) else "mismatch",
            _get_category_name(hit.category_id),
            f"Score {hit.score:.3f}",
            f"Merchant {hit.merchant_id}",
        )
        for hit in result.hits
    ]
    return f"<section>{''.join(figures)}</section>"


def _get_category_name(category_id: int | None) -> str:
    return "" if category_id is None else CLASS_NAMES[category_id - FIRST_CATEGORY_ID]


def _render_figure(photo: Pixels, css_class: str, *caption_lines: str) -> str:
    source = f"data:image/png;base64,{base64.b64encode(_encode_png(photo)).decode()}"
    caption = "<br>".join(map(html.escape, caption_lines))
    return (
        f'<figure class="{css_class}"><img alt="" src="{source}">'
        f"<figcaption>{caption}</figcaption></figure>"
    )


def _encode_png(photo: Pixels) -> bytes:
    """Encode 8-bit grayscale without Pillow, which is an optional dependency."""
    height, width = photo.shape
    chunks = (
        b"IHDR" + struct.pack(">IIB4x", width, height, 8),
        b"IDAT" + zlib.compress(b"".join(b"\0" + row.tobytes() for row in photo)),
        b"IEND",
    )
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in chunks
    )
