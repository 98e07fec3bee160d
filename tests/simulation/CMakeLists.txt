kestrel_add_library(simulation DEPENDS kestrel_backup kestrel_log kestrel_planner kestrel_query
                    kestrel_builder kestrel_bulk_import kestrel_controller kestrel_raft
                    kestrel_search_node)
target_include_directories(kestrel_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_library(simulate_main OBJECT main.cc)
target_link_libraries(simulate_main PUBLIC kestrel_simulation CLI11::CLI11)
add_executable(simulate)
target_link_libraries(simulate PRIVATE simulate_main)
