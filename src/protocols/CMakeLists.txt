pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(protocols DEPENDS zephyr_edge zephyr_wire zephyr_web_assets PkgConfig::libav
                  TEST_DEPENDS zephyr_http_request)

file(GLOB datagram_sources CONFIGURE_DEPENDS srt/*.cpp webrtc/*.cpp)
target_sources(zephyr_protocols PRIVATE ${datagram_sources})
# Debian's libavformat loads the GnuTLS build of libsrt; a process must not hold a second build.
pkg_check_modules(datagram_libraries REQUIRED IMPORTED_TARGET srt libsrtp2)
target_link_libraries(zephyr_protocols PUBLIC PkgConfig::datagram_libraries OpenSSL::SSL)

file(GLOB load_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/benchmarks/edge/*.cpp)
add_executable(rtmp_load EXCLUDE_FROM_ALL ${load_sources})
target_include_directories(rtmp_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rtmp_load PRIVATE zephyr_protocols zephyr_client zephyr_http_request)
set_target_properties(rtmp_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
