#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

/// Serves `/live/STREAM.flv`. A request for a stream that is not live waits for it.
void add_http_flv_route(HttpRouter& router);

}  // namespace zephyr
