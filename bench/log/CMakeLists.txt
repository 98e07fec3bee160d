add_executable(log_bench main.cc)
target_link_libraries(log_bench PRIVATE CLI11::CLI11 kestrel_log_client kestrel_synthetic)
