zephyr_add_module(link DEPENDS zephyr_wire TEST_DEPENDS zephyr_link_model)

add_executable(link_recovery EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/benchmarks/link_recovery.cpp)
target_include_directories(link_recovery PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_recovery PRIVATE zephyr_link zephyr_link_model)
set_target_properties(link_recovery PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
