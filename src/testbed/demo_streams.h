#pragma once

#include "testbed/cluster.h"

namespace zephyr {

/// Publishes ffmpeg test patterns over RTMP from the scenario's two most distant sites, and prints
/// how to watch them, publish another stream and fail a link. The streams end with the processes.
std::vector<std::unique_ptr<ChildProcess>> start_demo_streams(
    const Cluster& cluster, const std::filesystem::path& state_directory);

}  // namespace zephyr
