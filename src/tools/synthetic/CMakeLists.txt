kestrel_add_library(synthetic DEPENDS kestrel_base kestrel_proto_record kestrel_simd
                    TEST_DEPENDS simdjson::simdjson)
target_compile_options(kestrel_synthetic PRIVATE -O3 -ffp-contract=off)
