cmake_minimum_required(VERSION 3.25)
project(print_frames LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(zephyr 0.1 REQUIRED)
endif()
add_executable(print_frames main.cpp)
target_link_libraries(print_frames PRIVATE zephyr::client)
