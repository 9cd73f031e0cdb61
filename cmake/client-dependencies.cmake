# The libraries that the client library links. The installed CMake package includes this file too.
# Each must exist for phones; scripts/create-sysroot.sh lists their arm64 packages.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(CURL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Boost 1.81 REQUIRED)
pkg_check_modules(quic_libraries REQUIRED IMPORTED_TARGET libngtcp2>=1.11 libngtcp2_crypto_gnutls
                  gnutls)
