zephyr_add_module(client DEPENDS zephyr_wire Boost::headers)
