kestrel_add_library(dataset DEPENDS kestrel_index kestrel_routing kestrel_simd kestrel_synthetic Eigen3::Eigen
                    ZLIB::ZLIB)
target_include_directories(kestrel_dataset PUBLIC ${PROJECT_SOURCE_DIR}/bench)

add_executable(export_dataset main.cc)
target_link_libraries(export_dataset PRIVATE kestrel_dataset CLI11::CLI11)
