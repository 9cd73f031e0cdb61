# Libraries that several modules share. A library that one module uses is found in that module.
include(${CMAKE_CURRENT_LIST_DIR}/client-dependencies.cmake)

if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()
