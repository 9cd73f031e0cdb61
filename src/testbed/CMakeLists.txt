# The link model is a library of its own, because the simulator and protocol tests use it too.
add_library(zephyr_link_model STATIC link_model.cpp)
target_link_libraries(zephyr_link_model PUBLIC zephyr_base)

zephyr_add_module(testbed DEPENDS zephyr_client zephyr_http_request zephyr_link_model nlohmann_json::nlohmann_json)
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cpp)
target_sources(zephyr_testbed PRIVATE ${load_sources})
get_target_property(testbed_sources zephyr_testbed SOURCES)
list(FILTER testbed_sources EXCLUDE REGEX "/link_model\\.cpp$")
set_target_properties(zephyr_testbed PROPERTIES SOURCES "${testbed_sources}")
