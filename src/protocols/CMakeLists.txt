pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(protocols DEPENDS zephyr_edge zephyr_wire zephyr_web_assets PkgConfig::libav)

add_executable(rtmp_load EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/benchmarks/edge/rtmp_load.cpp)
target_link_libraries(rtmp_load PRIVATE zephyr_protocols nlohmann_json::nlohmann_json)
set_target_properties(rtmp_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
