find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(zephyr ${sources})
target_compile_definitions(zephyr PRIVATE ZEPHYR_VERSION="${PROJECT_VERSION}")
target_link_libraries(zephyr PRIVATE zephyr_relay zephyr_testbed zephyr_simulator zephyr_client
                                     CLI11::CLI11)
# Sanitizers bring their own allocator. journal/transit-cost.md has the gain over glibc's.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  find_package(mimalloc REQUIRED)
  target_link_libraries(zephyr PRIVATE mimalloc)
endif()
set_target_properties(zephyr PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
