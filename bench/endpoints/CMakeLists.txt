kestrel_add_library(endpoint_timing DEPENDS absl::time kestrel_load)
target_include_directories(kestrel_endpoint_timing PUBLIC ${PROJECT_SOURCE_DIR}/bench)
add_executable(endpoint_benchmark main.cc)
target_link_libraries(endpoint_benchmark PRIVATE CLI11::CLI11 kestrel_endpoint_timing)
