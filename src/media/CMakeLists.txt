# The part that needs no codec library. The client library and zephyr_wire link it.
set(nal_sources display_orientation.cpp metadata_reader.cpp metadata_units.cpp metadata_writer.cpp
                nal_units.cpp sei_messages.cpp)
zephyr_add_client_library(nal SOURCES ${nal_sources} DEPENDS zephyr_client_base)
if(ZEPHYR_CLIENT_ONLY)
  return()
endif()

pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
zephyr_add_module(media EXCLUDE ${nal_sources} DEPENDS zephyr_wire PkgConfig::libav)
