kestrel_add_library(cell_nodes DEPENDS kestrel_hot kestrel_cold Eigen3::Eigen)
target_include_directories(kestrel_cell_nodes PUBLIC ${PROJECT_SOURCE_DIR}/experiments)
