# find_package(zephyr) defines the target zephyr::client.
include(${CMAKE_CURRENT_LIST_DIR}/client-dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/zephyr-targets.cmake)
