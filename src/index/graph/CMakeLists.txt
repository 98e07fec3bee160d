kestrel_add_library(graph DEPENDS kestrel_simd TEST_DEPENDS kestrel_dataset)
target_compile_options(kestrel_graph PRIVATE $<$<CONFIG:Release>:-O3> -fno-math-errno)
