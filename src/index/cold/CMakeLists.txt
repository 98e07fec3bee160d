kestrel_add_library(cold DEPENDS kestrel_cold_search
                    TEST_DEPENDS kestrel_dataset kestrel_synthetic)
target_compile_options(kestrel_cold PRIVATE -fno-trapping-math)
