# The link model is a library of its own, because the simulator and protocol tests use it too.
add_library(zephyr_link_model STATIC link_model.cpp)
target_link_libraries(zephyr_link_model PUBLIC zephyr_base)

zephyr_add_module(testbed SUBDIRECTORIES load EXCLUDE link_model.cpp
                  DEPENDS zephyr_client zephyr_http_request zephyr_link_model)
