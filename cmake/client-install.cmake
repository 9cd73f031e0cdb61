# Install rules of the component `client`: the C and C++ libraries, their headers and the examples.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)
set(include_directory ${CMAKE_INSTALL_INCLUDEDIR}/zephyr)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/zephyr)
get_property(client_libraries GLOBAL PROPERTY zephyr_client_libraries)
install(TARGETS ${client_libraries} EXPORT zephyr-targets INCLUDES DESTINATION ${include_directory})
install(TARGETS zephyr_client_c EXPORT zephyr-targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
target_compile_features(zephyr_client INTERFACE cxx_std_23)
install(DIRECTORY src/base src/net src/wire src/media src/last_mile src/client
                  ${PROJECT_BINARY_DIR}/generated/wire
        DESTINATION ${include_directory} FILES_MATCHING PATTERN *.h PATTERN c_api EXCLUDE
        PATTERN cell_codec.h EXCLUDE)
install(EXPORT zephyr-targets NAMESPACE zephyr:: DESTINATION ${package_directory})
write_basic_package_version_file(zephyr-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/zephyr-config.cmake cmake/client-dependencies.cmake
              ${PROJECT_BINARY_DIR}/zephyr-config-version.cmake
        DESTINATION ${package_directory})

cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE relative_prefix)
configure_file(packaging/zephyr-client.pc.in zephyr-client.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/zephyr-client.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/zephyr)
