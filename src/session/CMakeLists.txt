zephyr_add_module(session DEPENDS zephyr_wire)

add_executable(cell_benchmark EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/benchmarks/session/cell_benchmark.cpp)
target_link_libraries(cell_benchmark PRIVATE zephyr_testbed)
set_target_properties(cell_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
