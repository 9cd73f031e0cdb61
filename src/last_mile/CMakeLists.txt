file(GLOB sources CONFIGURE_DEPENDS *.cpp)
zephyr_add_client_library(last_mile SOURCES ${sources}
                          DEPENDS zephyr_client_net absl::flat_hash_set absl::inlined_vector Boost::headers
                                  PkgConfig::quic_libraries)
if(NOT ZEPHYR_CLIENT_ONLY)
  zephyr_add_tests(last_mile zephyr_link_model)
endif()
