kestrel_add_library(store DEPENDS kestrel_base CURL::libcurl pugixml::pugixml)
