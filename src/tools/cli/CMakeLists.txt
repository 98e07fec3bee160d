kestrel_add_library(cli DEPENDS
  CLI11::CLI11
  kestrel_backup
  kestrel_catalog_export
  kestrel_config
  kestrel_load
  kestrel_admin
  kestrel_builder
  kestrel_bulk_import
  kestrel_controller
  kestrel_gateway
  kestrel_import_file
  kestrel_local
  kestrel_log
  kestrel_search_node
  kestrel_synthetic
)
add_executable(kestrel main.cc)
target_link_libraries(kestrel PRIVATE kestrel_cli)
# Unlike DT_RUNPATH, DT_RPATH also applies to the dependencies of the packaged libraries.
target_link_options(kestrel PRIVATE -Wl,--disable-new-dtags)
set_target_properties(kestrel PROPERTIES BUILD_RPATH "$ORIGIN/../lib")
