#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

/// Adds `GET /live/STREAM/keyframe.mp4`; see docs/guides/clients.md.
void add_preview_route(HttpRouter& router);

}  // namespace zephyr
