add_executable(hot_benchmark main.cc)
target_link_libraries(hot_benchmark PRIVATE kestrel_dataset kestrel_hot CLI11::CLI11)

add_executable(merchant_benchmark merchant_main.cc)
target_link_libraries(merchant_benchmark PRIVATE kestrel_hot CLI11::CLI11)
