# zephyr_add_module(NAME [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the sources of the current directory as the library zephyr_NAME, and the sources of
# tests/NAME as the GoogleTest executable NAME_tests.
function(zephyr_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(zephyr_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(zephyr_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(zephyr_${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(zephyr_${name} ${scope} ${module_DEPENDS})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_tests ${test_sources})
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_tests PRIVATE ZEPHYR_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_tests PRIVATE zephyr_${name} ${module_TEST_DEPENDS}
                                                GTest::gmock_main rapidcheck)
    set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${PROJECT_BINARY_DIR}/bin)
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 900)
  endif()
endfunction()
