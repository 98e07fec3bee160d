"""Reduces an encoder's features to Kestrel's 64 dimensions by principal component analysis."""

from dataclasses import dataclass
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

DIMENSION = 64

Matrix = NDArray[np.float32]


@dataclass(frozen=True)
class Reduction:
    """Vectors are comparable only if the same encoder and the same Reduction produced them."""

    mean: Matrix
    components: Matrix

    @classmethod
    def fit_features(cls, features: Matrix) -> Self:
        mean = features.mean(axis=0)
        centered = features - mean
        eigenvectors = np.linalg.eigh(centered.T @ centered)[1]  # By ascending variance.
        return cls(mean, eigenvectors[:, -DIMENSION:])

    @classmethod
    def load_file(cls, path: Path) -> Self:
        with np.load(path) as arrays:
            return cls(arrays["mean"], arrays["components"])

    def save_file(self, path: Path) -> None:
        with path.open("wb") as output:
            np.savez(output, mean=self.mean, components=self.components)

    def project_features(self, features: Matrix) -> Matrix:
        return (features - self.mean) @ self.components
