"""The meaning of attribute values, changes and filters (docs/writes.md and docs/search.md)."""

import operator
from collections.abc import Callable, Mapping
from typing import Any

from tests.harness.transport import Json

PRODUCT_ATTRIBUTES_PATH = "/v1/products/attributes"
MERCHANT_ATTRIBUTES_PATH = "/v1/merchants/attributes"
ATTRIBUTE_PATHS = (PRODUCT_ATTRIBUTES_PATH, MERCHANT_ATTRIBUTES_PATH)

# By name. Tags are sorted lists. In a change, None unsets the attribute.
Values = Mapping[str, Any]
# By name: the version of the last versioned change that named it, and the latest changed value.
VersionedValues = Mapping[str, tuple[int, Any]]

NUMBER_OPERATORS: Mapping[str, Callable[[Any, Any], Any]] = {
    "eq": operator.eq,
    "gt": operator.gt,
    "gte": operator.ge,
    "lt": operator.lt,
    "lte": operator.le,
    "in": lambda value, operand: value in operand,
}


def parse_change(change: Json) -> Values:
    return {**change.get("set", {}), **dict.fromkeys(change.get("unset", ()))}


def apply_change(values: Values, change: Values) -> Values:
    return {
        name: sorted(set(value)) if isinstance(value, list) else value
        for name, value in {**values, **change}.items()
        if value not in (None, [])
    }


def record_change(history: VersionedValues, change: Json) -> VersionedValues:
    """Return what a replacement with a lower version has to keep after `change`."""
    updated = dict(history)
    for name, value in parse_change(change).items():
        if "version" in change:
            updated[name] = (change["version"], value)
        elif name in history:
            updated[name] = (history[name][0], value)
    return updated


def select_newer_values(history: VersionedValues, version: int) -> Values:
    return {name: value for name, (changed_at, value) in history.items() if changed_at > version}


def satisfies_filter(conditions: Json, image_values: Values, merchant_values: Values) -> bool:
    values = {**image_values, **{f"merchant.{name}": x for name, x in merchant_values.items()}}
    return all(
        _satisfies_operator(values.get(name), operator_name, operand)
        for name, condition in conditions.items()
        for operator_name, operand in condition.items()
    )


def _satisfies_operator(value: Any, operator_name: str, operand: Any) -> bool:
    if operator_name in NUMBER_OPERATORS:
        return value is not None and bool(NUMBER_OPERATORS[operator_name](value, operand))
    shared_tags = set(value or ()) & set(operand)
    if operator_name == "all":
        return shared_tags == set(operand)
    return bool(shared_tags) == (operator_name == "any")
