#pragma once

#include "edge/edge_server.h"
#include "protocols/srt/srt_config.h"

namespace zephyr {

/// Accepts SRT publishers for the workers of `server`. Returns the bound port, or throws.
uint16_t add_srt_service(EdgeServer& server, const SrtConfig& config);

}  // namespace zephyr
