zephyr_add_module(forwarding DEPENDS zephyr_link zephyr_routing zephyr_site
                  TEST_DEPENDS zephyr_link_model)
