add_executable(overload_client main.cc)
target_link_libraries(overload_client PRIVATE CLI11::CLI11 kestrel_load)
