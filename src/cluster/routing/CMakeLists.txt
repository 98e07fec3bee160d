kestrel_add_library(routing DEPENDS kestrel_base kestrel_proto_routing
                    TEST_DEPENDS kestrel_synthetic)
