kestrel_add_library(ivf DEPENDS kestrel_cold TEST_DEPENDS kestrel_dataset)
target_include_directories(kestrel_ivf PUBLIC ${PROJECT_SOURCE_DIR}/experiments)

add_executable(ivf_benchmark main.cc)
target_link_libraries(ivf_benchmark PRIVATE kestrel_ivf kestrel_cold_measurement)
