kestrel_add_library(builder DEPENDS kestrel_cold kestrel_hot kestrel_log_client kestrel_planner kestrel_routing
          kestrel_row_file TEST_DEPENDS kestrel_bulk_import)
