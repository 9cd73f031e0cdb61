zephyr_add_module(edge DEPENDS zephyr_wire Boost::headers)
