zephyr_add_module(session DEPENDS zephyr_wire)
