#pragma once

#include <nlohmann/json.hpp>

#include "storage/events/event_types.h"

namespace zephyr {

/// The schema `Event` of docs/openapi.json.
nlohmann::json describe_event(const event_pb::Event& event);

}  // namespace zephyr
