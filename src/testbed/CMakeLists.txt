zephyr_add_module(testbed DEPENDS zephyr_client nlohmann_json::nlohmann_json)
