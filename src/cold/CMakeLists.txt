kestrel_add_library(cold DEPENDS kestrel_index)
