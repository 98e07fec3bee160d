kestrel_add_library(attributes DEPENDS kestrel_base kestrel_proto_record absl::flat_hash_map)
# Vectorizes the loops over columns.
target_compile_options(kestrel_attributes PRIVATE -O3)
