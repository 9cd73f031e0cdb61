zephyr_add_module(routing DEPENDS zephyr_wire)
