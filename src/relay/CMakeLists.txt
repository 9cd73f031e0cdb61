# The sans-I/O composition, which the simulator drives too.
file(GLOB core_sources CONFIGURE_DEPENDS core/*.cpp)
add_library(zephyr_node_core STATIC ${core_sources})
target_link_libraries(zephyr_node_core PUBLIC zephyr_forwarding zephyr_directory zephyr_session
                                              zephyr_storage)

find_package(prometheus-cpp REQUIRED)
zephyr_add_module(relay DEPENDS zephyr_node_core zephyr_protocols prometheus-cpp::core
                  zephyr_http_request TEST_DEPENDS zephyr_simulator)
file(GLOB admin_sources CONFIGURE_DEPENDS admin/*.cpp)
target_sources(zephyr_relay PRIVATE ${admin_sources})

add_executable(overlay_simulation EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/benchmarks/overlay_simulation.cpp
               ${PROJECT_SOURCE_DIR}/tests/relay/simulated_workload.cpp)
target_include_directories(overlay_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(overlay_simulation PRIVATE zephyr_simulator)
set_target_properties(overlay_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                    ${PROJECT_BINARY_DIR}/bin)
