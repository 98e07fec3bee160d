"""Random attribute values, changes and filters, from ranges so small that filters often match."""

import random
from typing import Any

from tests.harness.transport import Json

# Name -> type, by target. The names avoid those of a cluster's users.
DECLARATIONS = {
    "product": {"check_price": "integer", "check_stock": "boolean", "check_colors": "tags"},
    "merchant": {"check_rating": "integer", "check_countries": "tags"},
}
NUMBERS = (-(2**31), -1, 0, 1, 2, 990, 2**31 - 1)
COMMON_TAGS = ("red", "Red", 'é"<')
# Their first uses are spread over a run, so that writes and filters race with new tags.
RARE_TAG_COUNT = 200


def draw_values(generator: random.Random, target: str) -> Json:
    types = DECLARATIONS[target].items()
    return {name: _draw_value(generator, kind) for name, kind in types if generator.random() < 0.7}


def draw_change(generator: random.Random, target: str, item_id: int) -> Json:
    values = draw_values(generator, target)
    unset = [
        name for name in DECLARATIONS[target] if name not in values and generator.random() < 0.3
    ]
    return {f"{target}_id": item_id, "set": values, "unset": unset}


def draw_filter(generator: random.Random) -> Json:
    types = DECLARATIONS["product"] | {
        f"merchant.{name}": kind for name, kind in DECLARATIONS["merchant"].items()
    }
    names = generator.sample(list(types), generator.choice((1, 1, 2)))
    return {name: _draw_condition(generator, types[name]) for name in names}


def _draw_value(generator: random.Random, type_name: str) -> Any:
    if type_name == "integer":
        return generator.choice(NUMBERS)
    if type_name == "boolean":
        return generator.random() < 0.5
    tags = generator.sample(COMMON_TAGS, generator.randint(0, 2))
    return tags + [str(generator.randrange(RARE_TAG_COUNT))] * (generator.random() < 0.3)


def _draw_condition(generator: random.Random, type_name: str) -> Json:
    if type_name == "integer" and generator.random() < 0.2:
        return {"in": generator.sample(NUMBERS, generator.randint(0, 4))}
    operators = {
        "integer": ("eq", "gt", "gte", "lt", "lte"),
        "boolean": ("eq",),
        "tags": ("any", "all", "none"),
    }[type_name]
    names = generator.choices(operators, k=generator.choice((1, 1, 2)))
    return {name: _draw_value(generator, type_name) for name in names}
