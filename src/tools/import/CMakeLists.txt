kestrel_add_library(bulk_import DEPENDS kestrel_hot kestrel_log_client kestrel_planner kestrel_proto_import
                    kestrel_proto_search
                    kestrel_record kestrel_routing kestrel_row_file kestrel_summary kestrel_synthetic)
