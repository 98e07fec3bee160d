add_executable(gateway_benchmark gateway_benchmark.cc)
target_link_libraries(gateway_benchmark PRIVATE kestrel_gateway kestrel_synthetic
                      benchmark::benchmark_main)
