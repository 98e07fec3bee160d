add_executable(eviction_benchmark main.cc)
target_link_libraries(eviction_benchmark PRIVATE kestrel_dataset kestrel_hot CLI11::CLI11)
