add_executable(hot_benchmark main.cc)
target_link_libraries(hot_benchmark PRIVATE kestrel_dataset kestrel_hot CLI11::CLI11)
