kestrel_add_library(columns DEPENDS kestrel_simd absl::flat_hash_map absl::inlined_vector)
target_compile_options(kestrel_columns PRIVATE -O3)
