kestrel_add_library(hot DEPENDS kestrel_cells kestrel_graph kestrel_index absl::inlined_vector
                    TEST_DEPENDS kestrel_dataset)
target_compile_options(kestrel_hot PRIVATE $<$<CONFIG:Release>:-O3> -fno-math-errno -fno-trapping-math)
