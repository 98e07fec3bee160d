kestrel_add_library(simd DEPENDS kestrel_base)
# Scores must be bit-identical for every instruction set, so multiplications are never fused.
target_compile_options(kestrel_simd PRIVATE -O3 -ffp-contract=off -fno-trapping-math -fno-math-errno)

# These files define their helpers in an unnamed namespace and instantiate no non-trivial library
# template: the linker could select such an instantiation for callers on any CPU.
file(GLOB avx2_sources CONFIGURE_DEPENDS *_avx2.cc)
file(GLOB avx512_sources CONFIGURE_DEPENDS *_avx512.cc)
set_source_files_properties(${avx2_sources} PROPERTIES COMPILE_OPTIONS "-march=x86-64-v3")
# The AVX-512 header of g++ 12 initializes undefined vectors with themselves.
set(avx512_options -march=x86-64-v4 -mavx512vnni -mprefer-vector-width=512 -Wno-init-self)
set_source_files_properties(${avx512_sources} PROPERTIES COMPILE_OPTIONS "${avx512_options}")
