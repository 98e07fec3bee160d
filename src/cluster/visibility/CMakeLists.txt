kestrel_add_library(visibility DEPENDS kestrel_base kestrel_proto_record absl::btree Boost::headers)
# Vectorizes the loops over bitmaps.
target_compile_options(kestrel_visibility PRIVATE -O3)
