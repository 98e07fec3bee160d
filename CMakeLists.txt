cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-math-errno)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(CMAKE_UNITY_BUILD)
  # GCC takes every file but the generated one for a header, where unnamed namespaces are suspect.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endif()

include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)
enable_testing()

file(GLOB_RECURSE component_lists CONFIGURE_DEPENDS
     src/CMakeLists.txt tests/CMakeLists.txt bench/CMakeLists.txt experiments/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
