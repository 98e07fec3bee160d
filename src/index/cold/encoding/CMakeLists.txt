kestrel_add_library(cold_encoding DEPENDS kestrel_cold_format
                    TEST_DEPENDS kestrel_cold kestrel_dataset kestrel_synthetic)
target_compile_options(kestrel_cold_encoding PRIVATE -fno-trapping-math)
