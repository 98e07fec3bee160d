kestrel_add_library(http DEPENDS kestrel_rpc simdjson::simdjson)
