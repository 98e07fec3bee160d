kestrel_add_library(index DEPENDS kestrel_simd absl::flat_hash_map)
