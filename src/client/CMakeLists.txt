file(GLOB sources CONFIGURE_DEPENDS *.cpp)
zephyr_add_client_library(client SOURCES ${sources}
                          DEPENDS zephyr_client_wire zephyr_last_mile zephyr_http_request zephyr_nal
                                  Boost::headers)
target_link_libraries(zephyr_client PRIVATE $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
zephyr_add_tests(client)

add_subdirectory(c_api)
