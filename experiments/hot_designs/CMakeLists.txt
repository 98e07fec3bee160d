add_executable(hot_designs_benchmark designs.cc main.cc)
target_link_libraries(hot_designs_benchmark PRIVATE kestrel_dataset kestrel_hot CLI11::CLI11)
