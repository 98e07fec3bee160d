kestrel_add_library(catalog_export DEPENDS kestrel_backup kestrel_builder kestrel_import_file
                    kestrel_proto_export TEST_DEPENDS kestrel_log)
