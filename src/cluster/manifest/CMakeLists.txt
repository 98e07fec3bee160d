kestrel_add_library(manifest DEPENDS kestrel_base kestrel_proto_record kestrel_proto_search
                    kestrel_routing)
