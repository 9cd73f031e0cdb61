# zephyr_add_benchmark(NAME SOURCES source... DEPENDS target...)
#
# Adds the executable bin/NAME, which is built only on request and may include headers of tests/.
function(zephyr_add_benchmark name)
  cmake_parse_arguments(PARSE_ARGV 1 benchmark "" "" "SOURCES;DEPENDS")
  add_executable(${name} EXCLUDE_FROM_ALL ${benchmark_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${benchmark_DEPENDS})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()

find_package(mimalloc REQUIRED)
zephyr_add_benchmark(backbone_peer SOURCES backbone_peer.cpp ../src/cli/allocator.cpp
                     DEPENDS zephyr_relay mimalloc)
zephyr_add_benchmark(capacity_drop SOURCES capacity_drop.cpp ../tests/relay/simulated_workload.cpp
                     DEPENDS zephyr_simulator)
zephyr_add_benchmark(catalog_benchmark
                     SOURCES storage/catalog_benchmark.cpp ../src/cli/allocator.cpp
                     DEPENDS zephyr_storage mimalloc)
zephyr_add_benchmark(cell_benchmark SOURCES session/cell_benchmark.cpp DEPENDS zephyr_testbed)
zephyr_add_benchmark(configuration_spread SOURCES configuration_spread.cpp DEPENDS zephyr_simulator)
zephyr_add_benchmark(degradation_sweep
                     SOURCES degradation_sweep.cpp ../tests/simulator/degraded_network.cpp
                             ../src/cli/allocator.cpp
                     DEPENDS zephyr_simulator mimalloc)
zephyr_add_benchmark(fill_segment_log SOURCES storage/fill_segment_log.cpp DEPENDS zephyr_storage)
zephyr_add_benchmark(host_saturation
                     SOURCES host_saturation.cpp ../tests/relay/simulated_workload.cpp
                             ../src/cli/allocator.cpp
                     DEPENDS zephyr_simulator mimalloc)
file(GLOB join_sources CONFIGURE_DEPENDS joins/*.cpp)
zephyr_add_benchmark(join_simulation
                     SOURCES ${join_sources} ../src/protocols/native/native_viewer_channel.cpp
                             ../src/protocols/native/native_carrier.cpp
                             ../src/protocols/quic/session_carrier.cpp
                     DEPENDS zephyr_simulator zephyr_edge)
zephyr_add_benchmark(last_mile_simulation SOURCES last_mile_simulation.cpp
                     DEPENDS zephyr_last_mile zephyr_link_model)
zephyr_add_benchmark(link_recovery SOURCES link_recovery.cpp DEPENDS zephyr_link zephyr_link_model)
zephyr_add_benchmark(minimal_edge SOURCES minimal_edge.cpp DEPENDS zephyr_wire)
zephyr_add_benchmark(minimal_forwarder SOURCES minimal_forwarder.cpp DEPENDS zephyr_wire)
zephyr_add_benchmark(overlay_simulation
                     SOURCES overlay_simulation.cpp ../tests/relay/simulated_workload.cpp
                     DEPENDS zephyr_simulator)
zephyr_add_benchmark(recording_benchmark SOURCES storage/recording_benchmark.cpp
                     DEPENDS zephyr_storage)
zephyr_add_benchmark(repair_rate
                     SOURCES storage/repair_rate.cpp ../tests/relay/simulated_workload.cpp
                     DEPENDS zephyr_simulator)
zephyr_add_benchmark(session_cost SOURCES session_cost.cpp DEPENDS zephyr_client)

file(GLOB load_sources CONFIGURE_DEPENDS edge/*.cpp)
zephyr_add_benchmark(rtmp_load SOURCES ${load_sources} ../tests/protocols/rtmp/rtmp_client.cpp
                                       ../src/cli/allocator.cpp
                     DEPENDS zephyr_protocols zephyr_client zephyr_http_request mimalloc)
