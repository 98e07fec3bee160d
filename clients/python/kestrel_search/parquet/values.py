"""Converts Arrow columns to the values of import files, without rounding any.

Each function raises ValueError or an Arrow error if any row of its column is invalid.
"""

import json
from collections.abc import Iterable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel_search.attributes import encode_tags
from kestrel_search.encoding import DIMENSION

MAX_DECIMAL_DIGITS = 38


def decode_column(column: pa.Array) -> pa.Array:
    """Remove encodings that do not change the values. Blank text becomes null."""
    if isinstance(column, pa.ExtensionArray):
        column = column.storage
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if column.type not in (pa.string(), pa.large_string(), pa.string_view()):
        return column
    text = pc.utf8_trim_whitespace(column.cast(pa.string()))
    return pc.if_else(pc.equal(text, ""), None, text)


def convert_integers(column: pa.Array, result_type: pa.DataType, digit_count: int = 0) -> pa.Array:
    """Multiply the numbers by 10 ** digit_count."""
    if pa.types.is_floating(column.type):
        max_exact = 2.0 ** (np.finfo(f"float{column.type.bit_width}").nmant + 1)
        column = pc.if_else(pc.is_nan(column), None, column)  # As pandas marks a missing value.
        _require(pc.less(pc.abs(column.cast(pa.float64())), max_exact), "may have been rounded")
        column = column.cast(pa.string())
    elif not (_is_number(column.type) or column.type in (pa.string(), pa.null())):
        raise ValueError("is not a number")
    elif column.type == pa.string():  # Arrow parses a decimal modulo 2^128.
        _require(pc.less(pc.abs(column.cast(pa.float64())), 2.0**65), "is out of range")
    if not pa.types.is_integer(column.type) or digit_count > 0:
        scaled = column.cast(pa.decimal128(MAX_DECIMAL_DIGITS, digit_count))
        column = scaled.view(pa.decimal128(MAX_DECIMAL_DIGITS))
    return column.cast(result_type)


def convert_ids(column: pa.Array, are_signed: bool) -> pa.Array:
    if column.type == pa.string():
        _require(pc.invert(pc.match_substring_regex(column, "^0[0-9]")), "has a leading zero")
        _require(pc.match_substring_regex(column, "^-?[0-9]+$"), "is not written in digits")
        # A path holds a signed column's value as text.
        if are_signed and pc.any(pc.starts_with(column, "-")).as_py():
            column = column.cast(pa.int64())
    if are_signed and column.type == pa.int64():
        column = column.view(pa.uint64())
    ids = convert_integers(column, pa.uint64())
    _require(ids.is_valid(), "is missing")
    return ids


def convert_booleans(column: pa.Array) -> pa.Array:
    text = pc.utf8_lower(column.cast(pa.string()))
    indexes = pc.index_in(text, pa.array(["false", "true", "f", "t", "0", "1"]))
    _require(pc.equal(indexes.is_valid(), text.is_valid()), "is not true or false")
    return pc.bit_wise_and(indexes, 1).cast(pa.bool_())


def convert_times(column: pa.Array) -> pa.Array:
    """The import parses the text, and asks for the zone of a time that has none."""
    if pa.types.is_timestamp(column.type) and column.type.tz is not None:
        utc_times = column.view(pa.timestamp(column.type.unit)).cast(pa.string())
        return pc.binary_join_element_wise(utc_times, "Z", "")
    if pa.types.is_floating(column.type):
        if column.type != pa.float64():
            raise ValueError("may have been rounded")
        column = pc.if_else(pc.is_nan(column), None, column).cast(pa.decimal128(30, 6))
    return column.cast(pa.string())


def convert_tags(column: pa.Array) -> pa.Array:
    """Return JSON arrays. The column holds lists of strings, or such arrays."""
    if column.type in (pa.string(), pa.null()):
        texts = column.cast(pa.string()).dictionary_encode()
        arrays = [_format_tags(json.loads(text)) for text in texts.dictionary.to_pylist()]
        return pa.array([f"[{array}]" for array in arrays], pa.string()).take(texts.indices)
    lengths = _get_list_lengths(column)
    tags = column.flatten().dictionary_encode()
    _require(tags.is_valid(), "has a null tag")
    quoted = pa.array([_format_tags([tag]) for tag in tags.dictionary.to_pylist()], pa.string())
    offsets = pa.array(np.append(0, lengths.cumsum()), pa.int32())
    joined = pc.binary_join(pa.ListArray.from_arrays(offsets, quoted.take(tags.indices)), ",")
    return pc.binary_join_element_wise("[", joined, "]", "")


def convert_vectors(column: pa.Array) -> NDArray[np.floating[Any]]:
    if (_get_list_lengths(column) != DIMENSION).any():
        raise ValueError(f"does not have {DIMENSION} components")
    components = column.flatten()
    if not _is_number(components.type):
        raise ValueError("does not hold numbers")
    if not pa.types.is_floating(components.type):
        components = components.cast(pa.string()).cast(pa.float64())
    # A null becomes NaN.
    vectors: NDArray[np.floating[Any]] = components.to_numpy(False).reshape(-1, DIMENSION)
    if not (np.isfinite(vectors).all() and vectors.any(axis=1).all()):
        raise ValueError("does not have a finite, non-zero norm")
    return vectors


def _is_number(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    return any(check(data_type) for check in checks)


def _get_list_lengths(column: pa.Array) -> NDArray[np.int64]:
    """A null has length 0."""
    if not hasattr(column, "value_lengths") or pa.types.is_map(column.type):
        raise ValueError("is not a list")
    return np.asarray(pc.list_value_length(column).fill_null(0), np.int64)


def _format_tags(tags: Iterable[Any]) -> str:
    if not isinstance(tags, list):
        raise ValueError("is not a list")
    return json.dumps(encode_tags(tags, "it"), ensure_ascii=False)[1:-1]


def _require(conditions: pa.Array, problem: str) -> None:
    """Null conditions hold."""
    if not pc.all(conditions, min_count=0).as_py():
        raise ValueError(problem)
