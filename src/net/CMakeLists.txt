# The part that the client library links. It must build for a phone: no server or x86 library.
set(client_sources address_scope.cpp openssl_adapters.cpp socket_address.cpp tls_session.cpp
                   udp_socket.cpp)
zephyr_add_client_library(client_net SOURCES ${client_sources} DEPENDS zephyr_client_base)
zephyr_add_client_library(http_request SOURCES http_request.cpp
                          DEPENDS zephyr_client_net CURL::libcurl)
if(ZEPHYR_CLIENT_ONLY)
  return()
endif()

zephyr_add_module(net EXCLUDE ${client_sources} http_request.cpp
                  DEPENDS zephyr_base zephyr_client_net)
