kestrel_add_library(import_file DEPENDS kestrel_bulk_import simdjson::simdjson ZLIB::ZLIB)
