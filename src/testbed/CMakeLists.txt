# The link models are a library of their own, because the simulator and protocol tests use them too.
add_library(zephyr_link_model STATIC emulator/link_model.cpp last_mile/last_mile_model.cpp)
target_link_libraries(zephyr_link_model PUBLIC zephyr_base)

zephyr_add_module(testbed SUBDIRECTORIES checker emulator hosts last_mile load
                  EXCLUDE emulator/link_model.cpp last_mile/last_mile_model.cpp
                  DEPENDS zephyr_auth zephyr_client zephyr_http_request zephyr_link_model
                          zephyr_site zephyr_configuration)
