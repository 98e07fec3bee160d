include(GoogleTest)
add_custom_target(unit_tests)
add_custom_target(generated_sources)

add_library(test_main STATIC ${PROJECT_SOURCE_DIR}/tests/support/test_main.cc)
target_link_libraries(test_main PUBLIC GTest::gtest spdlog::spdlog)

# kestrel_add_test(NAME SOURCES file... DEPENDS target...)
function(kestrel_add_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE KESTREL_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS} GTest::gmock test_main)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES
                       TEST_PREFIX "${KESTREL_TEST_PREFIX}")
  add_dependencies(unit_tests ${name})
endfunction()

# kestrel_add_library(NAME DEPENDS target... [TEST_DEPENDS target...])
# Builds the directory's *.cc files as kestrel_NAME, and its *_test.cc files as NAME_test.
function(kestrel_add_library name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  add_library(kestrel_${name} STATIC ${sources})
  set_target_properties(kestrel_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(kestrel_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(kestrel_${name} PUBLIC ${ARG_DEPENDS})
  if(test_sources)
    kestrel_add_test(${name}_test SOURCES ${test_sources}
                     DEPENDS kestrel_${name} ${ARG_TEST_DEPENDS})
  endif()
endfunction()

# kestrel_add_proto(NAME [imported_name...])
# Builds src/cluster/proto/NAME.proto as kestrel_proto_NAME, included as "cluster/proto/NAME.pb.h".
function(kestrel_add_proto name)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  set(outputs ${output_directory}/cluster/proto/${name}.pb.cc
              ${output_directory}/cluster/proto/${name}.pb.h)
  set(input ${PROJECT_SOURCE_DIR}/src/cluster/proto/${name}.proto)
  add_custom_command(
    OUTPUT ${outputs} DEPENDS ${input}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${input})
  add_custom_target(generate_${name} DEPENDS ${outputs})
  add_dependencies(generated_sources generate_${name})
  add_library(kestrel_proto_${name} STATIC ${outputs})
  target_include_directories(kestrel_proto_${name} SYSTEM PUBLIC ${output_directory})
  list(TRANSFORM ARGN PREPEND kestrel_proto_)
  target_link_libraries(kestrel_proto_${name} PUBLIC protobuf::libprotobuf ${ARGN})
endfunction()
