kestrel_add_library(base DEPENDS absl::status absl::statusor absl::strings absl::time
                    absl::flat_hash_map absl::flat_hash_set fmt::fmt spdlog::spdlog
                    OpenSSL::Crypto PkgConfig::xxhash Threads::Threads)
# Vector encodings must be bit-identical on every machine.
target_compile_options(kestrel_base PRIVATE -O3 -ffp-contract=off -fno-trapping-math)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS KESTREL_VERSION="${PROJECT_VERSION}")
