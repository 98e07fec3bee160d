kestrel_add_library(fuzz DEPENDS kestrel_cold kestrel_gateway kestrel_hot kestrel_import_file
                    kestrel_log kestrel_row_file)
target_include_directories(kestrel_fuzz PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(kestrel_fuzz PRIVATE
                           KESTREL_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")

# Compiled by every preset, and linked only by the one that has libFuzzer.
add_library(fuzz_main OBJECT main.cc)
target_link_libraries(fuzz_main PUBLIC kestrel_fuzz)
if(KESTREL_FUZZ)
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_main)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
