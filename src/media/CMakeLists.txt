pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(media DEPENDS zephyr_wire PkgConfig::libav)
