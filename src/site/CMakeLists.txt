zephyr_add_module(site DEPENDS zephyr_wire)
