set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})

# Compiles each of the schemas in ARGN into `target`. A header is included as "wire/NAME.pb.h".
function(zephyr_add_schemas target)
  foreach(schema ${ARGN})
    cmake_path(GET schema STEM stem)
    set(outputs ${generated_directory}/wire/${stem}.pb.cc ${generated_directory}/wire/${stem}.pb.h)
    add_custom_command(OUTPUT ${outputs} DEPENDS ${schema}
                       COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out
                               ${generated_directory} ${CMAKE_CURRENT_SOURCE_DIR}/${schema})
    target_sources(${target} PRIVATE ${outputs})
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
endfunction()

# The part that the client library links. It must build for a phone: no server or x86 library.
file(GLOB client_schemas RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS
     common.proto native*.proto)
file(GLOB client_sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS
     crc32c_portable.cpp media_codec.cpp native*.cpp segment_format.cpp)
zephyr_add_client_library(client_schemas DEPENDS protobuf::libprotobuf-lite)
zephyr_add_schemas(zephyr_client_schemas ${client_schemas})
zephyr_add_client_library(client_wire SOURCES ${client_sources}
                          DEPENDS zephyr_client_base zephyr_client_schemas Boost::headers)
# It must be an archive member of its own, so that zephyr_crc32c_isal can replace it.
set_source_files_properties(crc32c_portable.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(ZEPHYR_CLIENT_ONLY)
  return()
endif()

file(GLOB schemas RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.proto)
list(REMOVE_ITEM schemas ${client_schemas})
add_library(zephyr_schemas STATIC)
zephyr_add_schemas(zephyr_schemas ${schemas})
target_link_libraries(zephyr_schemas PUBLIC zephyr_client_schemas)

find_library(ipsec_mb_library IPSec_MB REQUIRED)
zephyr_add_module(wire EXCLUDE ${client_sources} crc32c_isal.cpp
                  DEPENDS zephyr_topology zephyr_client_wire zephyr_schemas zephyr_nal
                          PkgConfig::isal ${ipsec_mb_library})

# An object file takes precedence over an archive member, so every program that links zephyr_wire
# gets this compute_crc32c in place of the portable one.
add_library(zephyr_crc32c_isal OBJECT crc32c_isal.cpp)
target_link_libraries(zephyr_crc32c_isal PRIVATE zephyr_client_base PkgConfig::isal)
target_link_libraries(zephyr_wire INTERFACE $<TARGET_OBJECTS:zephyr_crc32c_isal>)
