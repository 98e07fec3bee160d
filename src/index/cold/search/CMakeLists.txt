kestrel_add_library(cold_search DEPENDS kestrel_cold_encoding
                    TEST_DEPENDS kestrel_cold kestrel_dataset kestrel_synthetic)
target_compile_options(kestrel_cold_search PRIVATE -fno-trapping-math)
target_link_libraries(kestrel_cold_search PRIVATE $<LINK_ONLY:Boost::context>)
