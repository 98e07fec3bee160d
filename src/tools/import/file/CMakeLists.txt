kestrel_add_library(import_file DEPENDS kestrel_bulk_import kestrel_gateway simdjson::simdjson ZLIB::ZLIB)
