# The sans-I/O composition, which the simulator drives too.
file(GLOB core_sources CONFIGURE_DEPENDS core/*.cpp)
add_library(zephyr_node_core STATIC ${core_sources})
target_link_libraries(zephyr_node_core PUBLIC zephyr_forwarding zephyr_directory zephyr_session
                                              zephyr_configuration zephyr_revocation zephyr_storage)

find_package(prometheus-cpp REQUIRED)
zephyr_add_module(relay SUBDIRECTORIES admin
                  DEPENDS zephyr_node_core zephyr_protocols prometheus-cpp::core zephyr_http_request
                  TEST_DEPENDS zephyr_simulator)
