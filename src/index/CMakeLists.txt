kestrel_add_library(index DEPENDS kestrel_base)
