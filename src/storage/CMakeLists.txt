pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)
zephyr_add_module(storage DEPENDS zephyr_wire PkgConfig::lmdb absl::btree)

add_executable(recording_benchmark EXCLUDE_FROM_ALL
               ${PROJECT_SOURCE_DIR}/benchmarks/storage/recording_benchmark.cpp)
target_link_libraries(recording_benchmark PRIVATE zephyr_storage)
set_target_properties(recording_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                     ${PROJECT_BINARY_DIR}/bin)
