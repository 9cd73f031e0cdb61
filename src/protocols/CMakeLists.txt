pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
# Debian's libavformat loads the GnuTLS build of libsrt; a process must not hold a second build.
pkg_check_modules(datagram_libraries REQUIRED IMPORTED_TARGET srt libsrtp2)

zephyr_add_module(protocols SUBDIRECTORIES quic srt webrtc
                  DEPENDS zephyr_edge zephyr_wire zephyr_last_mile zephyr_web_assets PkgConfig::libav
                          PkgConfig::datagram_libraries
                  TEST_DEPENDS zephyr_http_request zephyr_link_model)
target_link_libraries(zephyr_protocols PRIVATE CURL::libcurl)
