kestrel_add_library(cells DEPENDS kestrel_graph kestrel_index Eigen3::Eigen
                    TEST_DEPENDS kestrel_dataset)
# The options are those of src/index/simd, whose rules for the kernels' files apply.
target_compile_options(kestrel_cells PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off
                       -fno-trapping-math -fno-math-errno)
set_source_files_properties(tile_kernels_avx2.cc PROPERTIES COMPILE_OPTIONS "-O3;-march=x86-64-v3")
set_source_files_properties(tile_kernels_avx512.cc PROPERTIES COMPILE_OPTIONS
                            "-O3;-march=x86-64-v4;-mavx512vnni;-mprefer-vector-width=512;-Wno-init-self")
