find_package(ZLIB REQUIRED)
zephyr_add_module(configuration DEPENDS zephyr_wire ZLIB::ZLIB)
