"""Builds and opens the in-memory peers.

Each function imports its own library: peers run in separate processes, because their OpenMP
runtimes conflict and one of them needs another interpreter.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peers.workload import Workload

Vectors = NDArray[np.float32]
# Takes (queries, result_count, beam_width), searches on one thread and returns ranked row indexes.
Search = Callable[[Vectors, int, int], Any]

DIMENSION = 64
BUILD_BEAM_WIDTH = 128
# An index of lists has this many per unit of its "degree", and searches `beam_width` of them.
LISTS_PER_DEGREE = 64


@dataclass(frozen=True)
class Peer:
    # Takes the degree of the base layer. HNSW libraries take half of it as their parameter M.
    build_index: Callable[[Workload, Path, int], None]
    open_index: Callable[[Workload, Path, str], Search]
    encodings: tuple[str, ...]


def quantize_per_row(vectors: Vectors) -> NDArray[np.int8]:
    blocks = np.array_split(vectors, 1 + len(vectors) // 100_000)
    scaled = (block * (127 / np.abs(block).max(axis=1, keepdims=True)) for block in blocks)
    return np.concatenate([np.rint(block).astype(np.int8) for block in scaled])


def make_global_quantizer(base: Vectors) -> Callable[[Vectors], NDArray[np.int8]]:
    scale = 127 / np.quantile(np.abs(base[:100_000]), 0.99999)

    def quantize_vectors(vectors: Vectors) -> NDArray[np.int8]:
        blocks = np.array_split(vectors, 1 + len(vectors) // 100_000)
        return np.concatenate(
            [np.rint(block * scale).clip(-127, 127).astype(np.int8) for block in blocks]
        )

    return quantize_vectors


def build_hnswlib(workload: Workload, path: Path, degree: int) -> None:
    import hnswlib

    index = hnswlib.Index("ip", DIMENSION)
    index.init_index(len(workload.base), M=degree // 2, ef_construction=BUILD_BEAM_WIDTH)
    index.add_items(workload.base, num_threads=workload.thread_count)
    index.save_index(str(path))


def open_hnswlib(_workload: Workload, path: Path, _encoding: str) -> Search:
    import hnswlib

    index = hnswlib.Index("ip", DIMENSION)
    index.load_index(str(path))

    def search_batch(queries: Vectors, result_count: int, beam_width: int) -> Any:
        index.set_ef(beam_width)
        return index.knn_query(queries, result_count, num_threads=1)[0]

    return search_batch


def build_faiss(workload: Workload, path: Path, degree: int) -> None:
    import faiss

    faiss.omp_set_num_threads(workload.thread_count)
    index: Any = faiss.index_factory(DIMENSION, f"HNSW{degree // 2},SQ8")
    index.hnsw.efConstruction = BUILD_BEAM_WIDTH
    index.train(workload.base[:100_000])
    index.add(workload.base)
    faiss.write_index(index, str(path))


def open_faiss(workload: Workload, path: Path, encoding: str) -> Search:
    import faiss

    faiss.omp_set_num_threads(1)
    graph: Any = faiss.read_index(str(path))
    index = graph
    if encoding == "SQ8+FP32":
        exact_index = faiss.IndexFlatL2(DIMENSION)
        exact_index.add(workload.base)
        index = faiss.IndexRefine(graph, exact_index)

    def search_batch(queries: Vectors, result_count: int, beam_width: int) -> Any:
        graph.hnsw.efSearch = beam_width
        return index.search(queries, result_count)[1]

    return search_batch


def build_faiss_lists(workload: Workload, path: Path, degree: int) -> None:
    import faiss

    faiss.omp_set_num_threads(workload.thread_count)
    layout = f"IVF{LISTS_PER_DEGREE * degree},PQ32x4fsr,Refine(SQfp16)"
    index: Any = faiss.index_factory(DIMENSION, layout)
    index.train(np.ascontiguousarray(workload.base[:: 1 + len(workload.base) // 300_000]))
    index.add(workload.base)
    faiss.write_index(index, str(path))


def open_faiss_lists(workload: Workload, path: Path, encoding: str) -> Search:
    import faiss

    faiss.omp_set_num_threads(1)
    index: Any = faiss.read_index(str(path))
    index.k_factor = int(encoding.removeprefix("rerank-")) / workload.max_result_count

    # One call per query, because a batch would share the reads of a list.
    def search_batch(queries: Vectors, _result_count: int, beam_width: int) -> Any:
        faiss.extract_index_ivf(index).nprobe = beam_width
        return [index.search(query[None], workload.max_result_count)[1][0] for query in queries]

    return search_batch


def build_scann(workload: Workload, path: Path, degree: int) -> None:
    from scann.scann_ops.py import scann_ops_pybind

    builder = scann_ops_pybind.builder(np.array(workload.base), 10, "dot_product")
    builder.set_n_training_threads(workload.thread_count)
    builder.tree(
        LISTS_PER_DEGREE * degree,
        10,
        training_sample_size=300_000,
        spherical=True,
        quantize_centroids=True,
        soar_lambda=1.5,
    )
    path.mkdir(exist_ok=True)
    index = builder.score_ah(2, anisotropic_quantization_threshold=0.2).reorder(100).build()
    index.serialize(str(path.resolve()))


def open_scann(workload: Workload, path: Path, encoding: str) -> Search:
    from scann.scann_ops.py import scann_ops_pybind

    index = scann_ops_pybind.load_searcher(str(path.resolve()))
    rerank_count = int(encoding.removeprefix("rerank-"))
    result_count = workload.max_result_count

    # One call per query, because a batch would share the reads of a list.
    def search_batch(queries: Vectors, _result_count: int, beam_width: int) -> Any:
        return [index.search(query, result_count, rerank_count, beam_width)[0] for query in queries]

    return search_batch


def build_usearch(workload: Workload, path: Path, degree: int) -> None:
    from usearch.index import Index

    index = Index(
        ndim=DIMENSION,
        metric="cos",
        dtype="i8",
        connectivity=degree // 2,
        expansion_add=BUILD_BEAM_WIDTH,
    )
    index.add(
        np.arange(len(workload.base)),
        quantize_per_row(workload.base),
        threads=workload.thread_count,
    )
    index.save(str(path))


def open_usearch(_workload: Workload, path: Path, _encoding: str) -> Search:
    from usearch.index import Index

    index: Any = Index.restore(str(path))

    def search_batch(queries: Vectors, result_count: int, beam_width: int) -> Any:
        index.expansion_search = beam_width
        return index.search(quantize_per_row(queries), result_count, threads=1).keys

    return search_batch


def build_svs(workload: Workload, path: Path, degree: int) -> None:
    import svs

    parameters = svs.VamanaBuildParameters(graph_max_degree=degree, window_size=BUILD_BEAM_WIDTH)
    codes = make_global_quantizer(workload.base)(workload.base)
    index = svs.Vamana.build(parameters, codes, svs.L2, workload.thread_count)
    path.mkdir(exist_ok=True)
    index.save(str(path / "config"), str(path / "graph"), str(path / "int8"))


def open_svs(workload: Workload, path: Path, encoding: str) -> Search:
    import svs

    data_path = path / "int8"
    encode_queries: Callable[[Vectors], Any] = make_global_quantizer(workload.base)
    query_type = svs.int8
    if encoding == "float16":
        data_path = path / "base.hvecs"
        svs.write_vecs(workload.base.astype(np.float16), str(data_path))
        encode_queries, query_type = np.asarray, svs.float32
    data_loader = svs.VectorDataLoader(str(data_path), getattr(svs, encoding))
    graph_loader = svs.GraphLoader(str(path / "graph"))
    index = svs.Vamana(str(path / "config"), graph_loader, data_loader, svs.L2, query_type)
    (path / "base.hvecs").unlink(missing_ok=True)

    def time_prefetching(setting: tuple[int, int]) -> float:
        parameters = index.search_parameters
        parameters.prefetch_lookahead, parameters.prefetch_step = setting
        index.search_parameters = parameters
        index.search_window_size = 100
        start_time = time.process_time()
        index.search(encode_queries(workload.queries), 10)
        return time.process_time() - start_time

    time_prefetching(min([(1, 1), (4, 1), (8, 2), (16, 4), (32, 1)], key=time_prefetching))

    def search_batch(queries: Vectors, result_count: int, beam_width: int) -> Any:
        index.search_window_size = beam_width
        return index.search(encode_queries(queries), result_count)[0]

    return search_batch


def wrap_glass_searcher(searcher: Any) -> Search:
    searcher.set_ef(100)
    searcher.optimize(1)  # Selects the fastest prefetch distances.

    def search_batch(queries: Vectors, result_count: int, beam_width: int) -> Any:
        searcher.set_ef(beam_width)
        result = searcher.batch_search(queries, result_count, 1)
        return (result[0] if isinstance(result, tuple) else result).reshape(-1, result_count)

    return search_batch


def build_glass(workload: Workload, path: Path, degree: int) -> None:
    import glass

    glass.set_num_threads(workload.thread_count)
    index = glass.Index("HNSW", "L2", "SQ8U", R=degree, L=BUILD_BEAM_WIDTH)
    index.build(workload.base).save(str(path))


def open_glass(workload: Workload, path: Path, encoding: str) -> Search:
    import glass

    graph = glass.Graph(str(path))
    return wrap_glass_searcher(glass.Searcher(graph, workload.base, "L2", *encoding.split("+")))


def build_glassppy(workload: Workload, path: Path, degree: int) -> None:
    import glassppy

    glassppy.set_num_threads(workload.thread_count)
    index = glassppy.Index("HNSW", DIMENSION, "L2", R=degree, L=BUILD_BEAM_WIDTH)
    index.build(workload.base).save(str(path))


def open_glassppy(workload: Workload, path: Path, _encoding: str) -> Search:
    import glassppy

    # Level 1 is SQ8. Level 2 (SQ4) reaches a recall of only 0.33 on the reference data.
    return wrap_glass_searcher(glassppy.Searcher(glassppy.Graph(str(path)), workload.base, "L2", 1))


# "glass" is version 2.1 built for AVX2. "glassppy" is the authors' own AVX-512 wheel of version
# 1.0, which exists only for Python 3.10. SVS refuses its LVQ encodings on other CPUs than Intel's.
PEERS = {
    "hnswlib": Peer(build_hnswlib, open_hnswlib, ("FP32",)),
    "faiss": Peer(build_faiss, open_faiss, ("SQ8", "SQ8+FP32")),
    "faiss-lists": Peer(build_faiss_lists, open_faiss_lists, ("rerank-150", "rerank-400")),
    "scann": Peer(build_scann, open_scann, ("rerank-150", "rerank-400")),
    "usearch": Peer(build_usearch, open_usearch, ("int8",)),
    "svs": Peer(build_svs, open_svs, ("int8", "float16")),
    "glass": Peer(build_glass, open_glass, ("SQ8U+FP16", "SQ4U+FP16")),
    "glassppy": Peer(build_glassppy, open_glassppy, ("SQ8",)),
}
