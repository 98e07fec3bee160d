"""Decides which import field each column or path component holds."""

import re
import shlex
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

ID_FIELDS = ("image_id", "product_id", "merchant_id")
REQUIRED_FIELDS = (*ID_FIELDS, "vector")
IMPORT_FIELDS = (*REQUIRED_FIELDS, "uploaded_at", "category_id")
ATTRIBUTE_TYPES = ("integer", "boolean", "tags")
ATTRIBUTE_NAME = re.compile("[a-z][a-z0-9_]{0,31}")
UNNAMED_PANDAS_INDEX = re.compile(r"__index_level_\d+__")


def normalize_name(name: str) -> str:
    return re.sub(r"[\s_-]", "", name).lower()


@dataclass(frozen=True)
class FieldMapping:
    columns: Mapping[str, str]  # By field, for the fields whose column has another name.
    attribute_types: Mapping[str, str]
    ignored_names: Sequence[str]
    ignores_other_fields: bool

    def __post_init__(self) -> None:
        for name, type_name in self.attribute_types.items():
            if not ATTRIBUTE_NAME.fullmatch(name) or name in IMPORT_FIELDS:
                raise ValueError(
                    f"--attribute: {name!r} must match {ATTRIBUTE_NAME.pattern} and not be an "
                    "import field. Use --map for a column with another name"
                )
            if type_name not in ATTRIBUTE_TYPES:
                raise ValueError(f"--attribute {name}: {type_name!r} is not in {ATTRIBUTE_TYPES}")
        for field in self.columns.keys() - self.fields:
            raise ValueError(f"--map: {field!r} is not one of the fields {self.fields}")

    @property
    def fields(self) -> tuple[str, ...]:
        return (*IMPORT_FIELDS, *self.attribute_types)

    def list_fields(self, name: str) -> list[str]:
        """Return the fields that a column or path component holds. --map may give it several."""
        if mapped := [field for field, column in self.columns.items() if column == name]:
            return mapped
        if self._is_ignored(name):
            return []
        fields = [field for field in self.fields if field not in self.columns]
        if name in fields:
            return [name]
        similar = [field for field in fields if normalize_name(field) == normalize_name(name)]
        return similar if len(similar) == 1 else []

    def check_names(self, names: Iterable[str]) -> None:
        """Refuse an unknown name, since it may mark rows as deleted or hidden."""
        unknown_names = sorted(
            name
            for name in set(names)
            if not (self.list_fields(name) or self._is_ignored(name))
            and not UNNAMED_PANDAS_INDEX.fullmatch(name)
        )
        if unknown_names and not self.ignores_other_fields:
            raise ValueError(
                f"unknown fields {', '.join(map(repr, unknown_names))}. Name those to import with "
                "--map or --attribute. The import stores no other, so remove the rows that one "
                "hides. Then pass --ignore-other-fields, or --ignore-field "
                + shlex.join(name.lstrip("- ") for name in unknown_names)
            )

    def _is_ignored(self, name: str) -> bool:
        """The name of a struct covers its members."""
        return any(
            f"{normalize_name(name)}.".startswith(f"{normalize_name(ignored)}.")
            for ignored in self.ignored_names
        )
