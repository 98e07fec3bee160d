kestrel_add_library(index DEPENDS kestrel_columns kestrel_simd absl::flat_hash_map)
