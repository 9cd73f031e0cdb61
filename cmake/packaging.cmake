# Install rules and Debian packages. Component `relay` is the program; `client` is the library.
include(${CMAKE_CURRENT_LIST_DIR}/client-install.cmake)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME relay)
install(TARGETS zephyr zephyr-testbed)
install(FILES packaging/zephyr.service DESTINATION lib/systemd/system)
install(FILES packaging/60-zephyr.conf DESTINATION lib/sysctl.d)
install(FILES packaging/modules.conf DESTINATION lib/modules-load.d RENAME zephyr.conf)
install(FILES packaging/alerts.yml examples/topology.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/zephyr)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/zephyr)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY docs TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Zephyr maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Live-video backbone")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_RELAY_PACKAGE_NAME zephyr)
set(CPACK_DEBIAN_RELAY_DESCRIPTION "The relay, its command-line clients and the testbed.")
set(CPACK_DEBIAN_RELAY_PACKAGE_SECTION video)
set(CPACK_DEBIAN_RELAY_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RELAY_PACKAGE_DEPENDS "adduser, procps")
set(CPACK_DEBIAN_RELAY_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                             ${PROJECT_SOURCE_DIR}/packaging/debian/prerm
                                             ${PROJECT_SOURCE_DIR}/packaging/debian/postrm)
set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libzephyr-client-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C and C++ publisher, viewer and replay library.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
string(JOIN ", " CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS
       libabsl-dev libboost1.81-dev libcurl4-openssl-dev libfmt-dev libprotobuf-dev
       libssl-dev pkg-config libgnutls28-dev "libngtcp2-dev (>= 1.11)" libngtcp2-crypto-gnutls-dev)
include(CPack)
