# The part that needs no codec library, and that zephyr_wire uses to describe a segment.
set(nal_sources display_orientation.cpp nal_units.cpp sei_messages.cpp)
add_library(zephyr_nal STATIC ${nal_sources})
target_link_libraries(zephyr_nal PUBLIC zephyr_base)

pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(media EXCLUDE ${nal_sources} DEPENDS zephyr_wire PkgConfig::libav)
