kestrel_add_library(search_node
  DEPENDS kestrel_cold kestrel_config kestrel_delta kestrel_index_attributes kestrel_log_client
          kestrel_manifest kestrel_proto_peer_file kestrel_proto_search
          kestrel_record kestrel_routing kestrel_row_file
  TEST_DEPENDS kestrel_synthetic)
