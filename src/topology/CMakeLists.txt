zephyr_add_module(topology DEPENDS zephyr_net)
