kestrel_add_library(load
  DEPENDS absl::flat_hash_map kestrel_proto_load_worker kestrel_rpc kestrel_simd kestrel_synthetic
          simdjson::simdjson)
set_source_files_properties(score_filter.cc PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=fast")
# With -fsanitize=address, GCC 12 reports false positives inside std::regex.
set_source_files_properties(http_connection.cc PROPERTIES COMPILE_OPTIONS -Wno-maybe-uninitialized)
