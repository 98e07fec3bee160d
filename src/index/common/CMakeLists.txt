kestrel_add_library(index DEPENDS kestrel_base absl::flat_hash_map)
