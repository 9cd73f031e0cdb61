cmake_minimum_required(VERSION 3.25)
project(zephyr VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
# g++ 12 reports false positives inside libstdc++ for -Wrestrict and -Wmaybe-uninitialized.
# Designated initializers rely on default member values, so missing fields are intended.
add_compile_options(-Wall -Wextra -Wshadow=local $<$<COMPILE_LANGUAGE:CXX>:-Wnon-virtual-dtor>
                    -Wno-restrict -Wno-maybe-uninitialized -Wno-missing-field-initializers)

if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  add_compile_definitions(ZEPHYR_USES_SANITIZERS)
endif()

option(ZEPHYR_CLIENT_ONLY "Build only the client library, as for a phone" OFF)

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

foreach(module base net wire media last_mile client)
  add_subdirectory(src/${module})
endforeach()
add_library(zephyr::client ALIAS zephyr_client)
add_subdirectory(examples/print_frames)
add_subdirectory(examples/round_trip)
if(ZEPHYR_CLIENT_ONLY)
  include(cmake/client-install.cmake)
  return()
endif()

add_subdirectory(web)
foreach(module auth topology link routing site forwarding directory session configuration
               revocation storage edge protocols relay testbed simulator cli)
  add_subdirectory(src/${module})
endforeach()

add_subdirectory(benchmarks)
if(BUILD_TESTING)
  add_subdirectory(tests/fuzz)
endif()

include(cmake/packaging.cmake)
