zephyr_add_module(storage DEPENDS zephyr_wire)
