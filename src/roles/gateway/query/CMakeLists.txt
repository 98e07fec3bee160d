kestrel_add_library(query DEPENDS kestrel_base kestrel_routing kestrel_manifest kestrel_simd
                    kestrel_proto_search absl::inlined_vector TEST_DEPENDS kestrel_index)
