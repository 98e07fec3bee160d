kestrel_add_library(config DEPENDS kestrel_base kestrel_ownership kestrel_rpc
                    tomlplusplus::tomlplusplus)
