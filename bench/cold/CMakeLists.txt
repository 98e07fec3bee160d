kestrel_add_library(cold_measurement DEPENDS kestrel_dataset absl::flat_hash_set CLI11::CLI11)

add_executable(cold_benchmark main.cc)
target_link_libraries(cold_benchmark PRIVATE kestrel_cold kestrel_cold_measurement kestrel_routing)
