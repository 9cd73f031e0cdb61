zephyr_add_module(auth DEPENDS zephyr_base)
