# Libraries that several modules share. A library that one module uses is found in that module.
include(${CMAKE_CURRENT_LIST_DIR}/client-dependencies.cmake)
find_package(nlohmann_json REQUIRED)

if(NOT ZEPHYR_CLIENT_ONLY)
  find_package(spdlog REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
endif()

if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()
