kestrel_add_library(gateway DEPENDS kestrel_http kestrel_log_client kestrel_manifest kestrel_query
                    PkgConfig::prometheus)
