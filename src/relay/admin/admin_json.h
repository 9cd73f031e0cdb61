#pragma once

#include <nlohmann/json.hpp>

#include "relay/core/node_core.h"

/// The documents of the admin API.
namespace zephyr {

nlohmann::json describe_epoch(const Epoch& epoch);
nlohmann::json describe_network(const NodeCore& core);
nlohmann::json describe_stream_statistics(const NodeCore& core, TimePoint now);
/// Empty if the node holds nothing about the stream.
nlohmann::json describe_stream(const NodeCore& core, const StreamName& name);
/// Lists the durable ones only.

}  // namespace zephyr
