"""Reduces an encoder's features to the 64 dimensions of a vector."""

import hashlib
import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from kestrel_search.encoding import DIMENSION

MIN_PAIR_COUNT = 100
MAX_VALIDATION_COUNT = 2000
# The noise that a fit assumes in every direction, relative to the mean. Few pairs underestimate
# the smallest variances, which whitening would amplify.
SHRINKAGES = (1, 0.3, 0.1, 0.03, 0.01, 0.001)


@dataclass(frozen=True, eq=False)
class Projection:
    """Vectors are comparable only if the same encoder and the same Projection produced them."""

    mean: NDArray[np.float32]
    components: NDArray[np.float32]  # One row per feature, and one column per dimension.

    @classmethod
    def fit_pairs(cls, catalog_features: ArrayLike, buyer_features: ArrayLike) -> Self:
        """Row i of both matrices shows one item, in its catalog photo and in a buyer's photo.

        Keeps the directions in which items differ most, relative to how two photos of one item do.
        """
        catalog = _convert_features(catalog_features, "catalog_features").astype(np.float64)
        buyer = _convert_features(buyer_features, "buyer_features")
        shape = catalog.shape
        if (
            len(shape) != 2
            or shape != buyer.shape
            or shape[0] < MIN_PAIR_COUNT
            or shape[1] < DIMENSION
        ):
            raise ValueError(
                f"expected two matrices of equal shape with at least {MIN_PAIR_COUNT} pairs and "
                f"{DIMENSION} features, got {shape} and {buyer.shape}"
            )
        order = np.random.default_rng(0).permutation(len(catalog))
        validation, training = np.split(order, [min(len(order) // 5, MAX_VALIDATION_COUNT)])
        losses = [
            trial._compute_rank_loss(catalog[validation], buyer[validation])
            for trial in cls._fit_shrinkages(catalog[training], buyer[training], SHRINKAGES)
        ]
        return cls._fit_shrinkages(catalog, buyer, [SHRINKAGES[np.argmin(losses)]])[0]

    @classmethod
    def load_file(cls, path: str | os.PathLike[str]) -> Self:
        with np.load(path) as arrays:
            return cls(arrays["mean"], arrays["components"])

    def save_file(self, path: str | os.PathLike[str]) -> None:
        with Path(path).open("wb") as output:
            np.savez(output, mean=self.mean, components=self.components)

    def compute_fingerprint(self) -> str:
        """Return 12 hexadecimal digits that identify this fit, for the name of the model."""
        return hashlib.sha256(self.mean.tobytes() + self.components.tobytes()).hexdigest()[:12]

    def project_features(self, features: ArrayLike) -> NDArray[np.float32]:
        """Return the vector of one row of features, or of each row of a matrix."""
        array = _convert_features(features, "features")
        if array.shape[-1:] != self.mean.shape:
            raise ValueError(f"features has shape {array.shape}, expected {len(self.mean)} columns")
        return (array - self.mean) @ self.components

    @classmethod
    def _fit_shrinkages(
        cls, catalog: NDArray[Any], buyer: NDArray[Any], shrinkages: Iterable[float]
    ) -> list[Self]:
        mean, differences = catalog.mean(axis=0), buyer - catalog
        variances, axes = np.linalg.eigh(differences.T @ differences / len(catalog))
        if not variances.any():
            raise ValueError("buyer_features equals catalog_features; each pair needs two photos")
        # Only the item contributes to the covariance between its two photos.
        covariance = (catalog - mean).T @ buyer
        projections = []
        for shrinkage in shrinkages:
            whitening = axes / np.sqrt(variances + shrinkage * variances.mean())
            directions = np.linalg.eigh(whitening.T @ (covariance + covariance.T) @ whitening)[1]
            components = whitening @ directions[:, -DIMENSION:]  # The variances ascend.
            projections.append(cls(mean.astype(np.float32), components.astype(np.float32)))
        return projections

    def _compute_rank_loss(self, catalog: NDArray[Any], buyer: NDArray[Any]) -> float:
        """Return the mean logarithm of the rank at which a buyer's photo finds its item."""
        vectors = self.project_features(catalog)
        scores = self.project_features(buyer) @ vectors.T / np.linalg.norm(vectors, axis=1)
        return float(np.log1p((scores > scores.diagonal()[:, None]).sum(axis=1)).mean())


def _convert_features(features: ArrayLike, name: str) -> NDArray[np.float32]:
    array = np.asarray(features, dtype=np.float32)
    if not np.isfinite(array).all():
        raise ValueError(f"{name} must have only finite numbers")
    return array
