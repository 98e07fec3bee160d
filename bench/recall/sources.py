"""Creates any data set of the suite by name.

reference    The synthetic corpus of `kestrel bench`.
trained      The same with `--corpus trained`, which has the statistics of a real encoder.
dense-*      One partition, about 10.5M images, of those at 750M or 2,250M. Ignores `--rows`.
photos       ResNet-18 features of 240,000 augmented Fashion-MNIST images (Zalando Research).
             Needs the extras of the client's example, and PYTHONPATH=clients/python/examples.
"""

import os
from pathlib import Path

import numpy as np

from tests.harness.processes import KESTREL_BINARY, run_command

from .corpus import QUERY_COUNT, Corpus, load_corpus
from .held_out_shapes import HELD_OUT_SHAPES
from .shapes import SHAPES

# export_dataset generates these. A dense partition has the size of a production partition.
EXPORTED_NAMES = (
    "reference",
    "dense-750m",
    "dense-2250m",
    "trained",
    "dense-trained-750m",
    "dense-trained-2250m",
)
DENSE_ROW_COUNT = 10_500_000
GENERATED_SHAPES = SHAPES | HELD_OUT_SHAPES
CORPUS_NAMES = (*EXPORTED_NAMES, *GENERATED_SHAPES, "photos")


def create_corpus(name: str, row_count: int, directory: Path) -> Corpus:
    """Generate the corpus in `directory`, unless an earlier call has."""
    if not (directory / "merchants.u64bin").exists():
        random = np.random.default_rng(1)
        if name in EXPORTED_NAMES:
            run_command(
                KESTREL_BINARY.with_name("export_dataset"),
                f"--dataset={name}",
                f"--rows={DENSE_ROW_COUNT if name.startswith('dense') else row_count}",
                f"--queries={QUERY_COUNT}",
                f"--threads={len(os.sched_getaffinity(0))}",
                f"--output-directory={directory}",
                "--no-truth",
                timeout_s=3600,
            )
        elif name == "photos":
            from .photos import make_photos  # Only this corpus needs torch.

            make_photos(random, row_count).save_files(directory)
        else:
            GENERATED_SHAPES[name](random, row_count).save_files(directory)
    return load_corpus(directory)
