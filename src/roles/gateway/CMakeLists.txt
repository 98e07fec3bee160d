kestrel_add_library(gateway DEPENDS kestrel_http kestrel_log_client kestrel_query kestrel_summary
                    kestrel_recall kestrel_record kestrel_simd PkgConfig::prometheus)

# Embeds each console file as an initializer {name, content} in roles/gateway/console_files.inc.
file(GLOB console_paths CONFIGURE_DEPENDS console/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${console_paths})
foreach(path IN LISTS console_paths)
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  string(APPEND console_files "{\"${name}\", R\"embedded(${content})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/roles/gateway/console_files.inc
     CONTENT "@console_files@" @ONLY)
