pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(protocols DEPENDS zephyr_edge zephyr_wire PkgConfig::libav)
