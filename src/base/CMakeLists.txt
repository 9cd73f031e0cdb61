zephyr_add_module(base DEPENDS absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
                  absl::btree absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog
                  OpenSSL::Crypto tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json
                  Threads::Threads)
