zephyr_add_module(client DEPENDS zephyr_wire zephyr_http_request Boost::headers)
