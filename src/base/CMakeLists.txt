zephyr_add_module(base DEPENDS absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
                  absl::btree absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog
                  OpenSSL::SSL tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json
                  Threads::Threads)

add_library(zephyr_http_request STATIC http/http_request.cpp)
target_link_libraries(zephyr_http_request PUBLIC zephyr_base PRIVATE CURL::libcurl)
