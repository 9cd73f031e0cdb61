#pragma once

#include "protocols/http_router.h"

namespace zephyr {

/// Serves recordings as `/replay/STREAM/index.m3u8` and `/replay/STREAM/SEGMENT.ts`.
void add_hls_routes(HttpRouter& router);

}  // namespace zephyr
