zephyr_add_module(link DEPENDS zephyr_wire)
