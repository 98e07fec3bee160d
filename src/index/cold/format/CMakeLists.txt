kestrel_add_library(cold_format
  DEPENDS kestrel_cells kestrel_graph kestrel_index kestrel_simd absl::flat_hash_map absl::flat_hash_set
          absl::inlined_vector Eigen3::Eigen PkgConfig::uring spdlog::spdlog
  TEST_DEPENDS kestrel_cold kestrel_dataset kestrel_synthetic)
target_compile_options(kestrel_cold_format PRIVATE -fno-trapping-math)
