# The C interface, as a shared object that contains the C++ library and exports only zephyr_*.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
add_library(zephyr_client_c SHARED ${sources})
add_library(zephyr::client_c ALIAS zephyr_client_c)
target_link_libraries(zephyr_client_c PRIVATE zephyr_client)
target_include_directories(zephyr_client_c PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>)
# nodelete: a host lookup's thread can outlive its client, so dlclose must not unmap its code.
target_link_options(zephyr_client_c PRIVATE LINKER:--version-script=${version_script}
                                            LINKER:--as-needed LINKER:-z,nodelete)
# A sanitizer's runtime is resolved only in the executable.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  target_link_options(zephyr_client_c PRIVATE LINKER:--no-undefined)
endif()
set_target_properties(zephyr_client_c PROPERTIES
                      OUTPUT_NAME zephyr-client EXPORT_NAME client_c LINK_DEPENDS ${version_script}
                      SOVERSION 0.1
                      PUBLIC_HEADER ${CMAKE_CURRENT_SOURCE_DIR}/zephyr_client.h)
zephyr_add_tests(client_c)
