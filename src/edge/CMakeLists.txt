zephyr_add_module(edge DEPENDS zephyr_auth zephyr_topology Boost::headers)
