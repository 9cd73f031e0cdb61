#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

/// Serves recordings as `/replay/STREAM/index.m3u8` and the URLs that it lists.
void add_hls_routes(HttpRouter& router);

}  // namespace zephyr
