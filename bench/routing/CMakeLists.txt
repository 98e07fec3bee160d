add_executable(routing_benchmark main.cc neighbors.cc)
target_link_libraries(routing_benchmark PRIVATE kestrel_query kestrel_index kestrel_synthetic
                      CLI11::CLI11)
