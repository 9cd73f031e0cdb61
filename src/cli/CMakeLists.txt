find_package(CLI11 REQUIRED)
add_library(zephyr_command_line OBJECT allocator.cpp command_line.cpp)
target_compile_definitions(zephyr_command_line PRIVATE ZEPHYR_VERSION="${PROJECT_VERSION}")
target_link_libraries(zephyr_command_line PUBLIC zephyr_auth zephyr_net CLI11::CLI11)
# Sanitizers bring their own allocator. journal/transit-cost.md has the gain over glibc's.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  find_package(mimalloc REQUIRED)
  target_link_libraries(zephyr_command_line PUBLIC mimalloc)
endif()

add_library(zephyr_cli STATIC flv_input.cpp rendition_input.cpp)
target_link_libraries(zephyr_cli PUBLIC zephyr_protocols)
zephyr_add_tests(cli)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(allocator|command_line|flv_input|rendition_input)\\.cpp$")
add_executable(zephyr ${sources})
target_link_libraries(zephyr PRIVATE zephyr_command_line zephyr_cli zephyr_relay zephyr_client)

# `zephyr` executes this program for the commands in testbed_commands/.
file(GLOB testbed_sources CONFIGURE_DEPENDS testbed_commands/*.cpp)
add_executable(zephyr-testbed ${testbed_sources})
target_link_libraries(zephyr-testbed PRIVATE zephyr_command_line zephyr_testbed zephyr_simulator)
add_dependencies(zephyr zephyr-testbed)

set_target_properties(zephyr zephyr-testbed PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR})
