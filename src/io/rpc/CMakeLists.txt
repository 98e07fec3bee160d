kestrel_add_library(rpc DEPENDS kestrel_base Boost::headers OpenSSL::SSL protobuf::libprotobuf)
