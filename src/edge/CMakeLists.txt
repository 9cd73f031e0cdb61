zephyr_add_module(edge DEPENDS zephyr_auth zephyr_nal zephyr_topology Boost::headers
                  TEST_DEPENDS zephyr_forwarding)
# Its <linux/tcp.h> conflicts with the <netinet/tcp.h> of the other sources.
set_source_files_properties(tcp_downlink_meter.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
