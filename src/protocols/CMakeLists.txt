pkg_check_modules(libsrtp REQUIRED IMPORTED_TARGET libsrtp2)

zephyr_add_module(protocols SUBDIRECTORIES flv hls http native quic rtmp srt webrtc
                  DEPENDS zephyr_edge zephyr_media zephyr_last_mile zephyr_web_assets
                          PkgConfig::libsrtp
                  TEST_DEPENDS zephyr_http_request zephyr_link_model)
target_link_libraries(zephyr_protocols PRIVATE CURL::libcurl)
