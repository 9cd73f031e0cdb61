# The part that the client library links. It must build for a phone: no server or x86 library.
set(client_sources clock.cpp digest.cpp publisher_timeline.cpp stream_name.cpp
                   timeline_normalizer.cpp)
zephyr_add_client_library(client_base SOURCES ${client_sources}
                          DEPENDS absl::flat_hash_map absl::strings fmt::fmt OpenSSL::SSL
                                  Threads::Threads)
if(ZEPHYR_CLIENT_ONLY)
  return()
endif()

zephyr_add_module(base EXCLUDE ${client_sources}
                  DEPENDS zephyr_client_base absl::flat_hash_set absl::node_hash_map absl::btree
                          absl::inlined_vector spdlog::spdlog tomlplusplus::tomlplusplus
                          nlohmann_json::nlohmann_json)
