# zephyr_add_module(NAME [SUBDIRECTORIES directory...] [EXCLUDE source...] [DEPENDS target...]
#                   [TEST_DEPENDS target...])
#
# Builds the sources of the current directory and of SUBDIRECTORIES, other than EXCLUDE, as the
# library zephyr_NAME, and its tests with zephyr_add_tests.
function(zephyr_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "SUBDIRECTORIES;EXCLUDE;DEPENDS;TEST_DEPENDS")
  list(TRANSFORM module_SUBDIRECTORIES APPEND /*.cpp OUTPUT_VARIABLE patterns)
  file(GLOB sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cpp ${patterns})
  list(REMOVE_ITEM sources ${module_EXCLUDE})
  add_library(zephyr_${name} STATIC ${sources})
  target_include_directories(zephyr_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(zephyr_${name} PUBLIC ${module_DEPENDS})
  zephyr_add_tests(${name} ${module_TEST_DEPENDS})
endfunction()

# zephyr_add_client_library(NAME [SOURCES source...] [DEPENDS target...])
#
# Builds the library zephyr_NAME as a part of the client library: it is installed, can be linked
# into a shared object, and may depend only on other such parts and on client-dependencies.cmake.
function(zephyr_add_client_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library "" "" "SOURCES;DEPENDS")
  add_library(zephyr_${name} STATIC ${library_SOURCES})
  target_include_directories(zephyr_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(zephyr_${name} PUBLIC ${library_DEPENDS})
  # Without this option, -fPIC prevents inlining of functions with external linkage.
  target_compile_options(zephyr_${name} PRIVATE -fno-semantic-interposition)
  set_target_properties(zephyr_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON EXPORT_NAME ${name})
  set_property(GLOBAL APPEND PROPERTY zephyr_client_libraries zephyr_${name})
endfunction()

# zephyr_add_tests(NAME [target...])
#
# Builds the sources of tests/NAME as the GoogleTest executable NAME_tests, which links zephyr_NAME
# and the given targets.
function(zephyr_add_tests name)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_tests ${test_sources})
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_tests PRIVATE ZEPHYR_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_tests PRIVATE zephyr_${name} ${ARGN} GTest::gmock_main rapidcheck)
    set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${PROJECT_BINARY_DIR}/bin)
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 900
                                    LABELS ${name})
  endif()
endfunction()
