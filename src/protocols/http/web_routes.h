#pragma once

#include "protocols/http/http_router.h"

namespace zephyr {

/// Serves the browser pages and their scripts. `/live/*` matches any suffix, so the routes of
/// other protocols must precede these.
void add_web_routes(HttpRouter& router);

}  // namespace zephyr
