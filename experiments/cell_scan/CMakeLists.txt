kestrel_add_library(cell_scan DEPENDS kestrel_cold Eigen3::Eigen TEST_DEPENDS kestrel_dataset)
target_include_directories(kestrel_cell_scan PUBLIC ${PROJECT_SOURCE_DIR}/experiments)
# These kernels have no portable version, so the experiment needs a CPU with AVX2.
set_source_files_properties(candidates.cc list_scanner.cc PROPERTIES COMPILE_OPTIONS "-O3;-march=x86-64-v3")

add_executable(cell_scan_benchmark main.cc)
target_link_libraries(cell_scan_benchmark PRIVATE kestrel_cell_scan kestrel_dataset CLI11::CLI11)
