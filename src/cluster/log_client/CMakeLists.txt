kestrel_add_library(log_client DEPENDS kestrel_attributes kestrel_visibility kestrel_config kestrel_manifest
                    kestrel_proto_log)
