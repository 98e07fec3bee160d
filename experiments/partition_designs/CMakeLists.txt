add_executable(partition_designs_benchmark corpus.cc main.cc walks.cc)
target_link_libraries(partition_designs_benchmark PRIVATE kestrel_graph kestrel_routing
                      kestrel_synthetic CLI11::CLI11)
