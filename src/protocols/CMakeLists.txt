# Debian's libavformat loads the GnuTLS build of libsrt; a process must not hold a second build.
pkg_check_modules(datagram_libraries REQUIRED IMPORTED_TARGET srt libsrtp2)

zephyr_add_module(protocols SUBDIRECTORIES flv hls http native quic rtmp srt webrtc
                  DEPENDS zephyr_edge zephyr_media zephyr_last_mile zephyr_web_assets
                          PkgConfig::datagram_libraries
                  TEST_DEPENDS zephyr_http_request zephyr_link_model)
target_link_libraries(zephyr_protocols PRIVATE CURL::libcurl)
