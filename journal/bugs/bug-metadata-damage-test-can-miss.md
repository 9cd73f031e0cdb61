# The test of metadata damage can miss every entry

`test_one_node_survives_metadata_damage[running]` failed in 3 of 12 runs: generations rose, but no file was set aside. The checksum
of all entries held at each boot, so the random damage had evidently hit only unused bytes; the page layout depends on how commits are grouped.

The four random rounds and the assertions are unchanged. A fifth round damages the keys themselves.
