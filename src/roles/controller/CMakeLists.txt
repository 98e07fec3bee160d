kestrel_add_library(controller DEPENDS kestrel_archive kestrel_log_client kestrel_planner
                    kestrel_row_file kestrel_summary)
