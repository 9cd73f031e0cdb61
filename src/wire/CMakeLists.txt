# Generated headers are included as "wire/NAME.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
add_library(zephyr_schemas STATIC)
foreach(schema ${schemas})
  cmake_path(GET schema STEM stem)
  set(outputs ${generated_directory}/wire/${stem}.pb.cc ${generated_directory}/wire/${stem}.pb.h)
  add_custom_command(OUTPUT ${outputs} DEPENDS ${schema}
                     COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src
                             --cpp_out ${generated_directory} ${schema})
  target_sources(zephyr_schemas PRIVATE ${outputs})
endforeach()
target_include_directories(zephyr_schemas SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
target_link_libraries(zephyr_schemas PUBLIC protobuf::libprotobuf-lite)

find_library(ipsec_mb_library IPSec_MB REQUIRED)
zephyr_add_module(wire DEPENDS zephyr_base zephyr_schemas PkgConfig::isal ${ipsec_mb_library})
