zephyr_add_module(edge DEPENDS zephyr_base Boost::headers)
