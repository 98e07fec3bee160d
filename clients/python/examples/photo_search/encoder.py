"""A published image encoder: ResNet-18 trained on ImageNet, from the timm library."""

import numpy as np
import timm
import torch
from numpy.typing import ArrayLike, NDArray

MODEL_NAME = "resnet18.a1_in1k"
INPUT_SIZE = 64
BATCH_SIZE = 100
# ImageNet's statistics, averaged over the color channels.
PIXEL_MEAN = 0.45
PIXEL_STANDARD_DEVIATION = 0.226


class ResNetEncoder:
    """Downloads its weights from the Hugging Face Hub on first use."""

    def __init__(self) -> None:
        self._model = timm.create_model(MODEL_NAME, pretrained=True, num_classes=0).eval()

    def compute_features(self, photos: ArrayLike) -> NDArray[np.float32]:
        """Return 512 features for each grayscale photo, whose pixels range from 0 to 255."""
        features = []
        with torch.inference_mode():
            for batch in torch.tensor(photos).split(BATCH_SIZE):
                resized = torch.nn.functional.interpolate(
                    batch[:, None] / 255, size=INPUT_SIZE, mode="bilinear"
                )
                standardized = (resized - PIXEL_MEAN) / PIXEL_STANDARD_DEVIATION
                features.append(self._model(standardized.expand(-1, 3, -1, -1)).numpy())
        return np.concatenate(features)
