kestrel_add_library(cone_cells DEPENDS kestrel_cell_nodes)
# The options are those of src/index/simd, whose rules for these files apply.
target_compile_options(kestrel_cone_cells PRIVATE -O3 -ffp-contract=off -fno-trapping-math)
set_source_files_properties(tile_kernels_avx2.cc PROPERTIES COMPILE_OPTIONS "-march=x86-64-v3")
set_source_files_properties(tile_kernels_avx512.cc PROPERTIES COMPILE_OPTIONS
                            "-march=x86-64-v4;-mprefer-vector-width=512;-Wno-init-self")
