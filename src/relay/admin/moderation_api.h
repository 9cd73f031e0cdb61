#pragma once

#include "base/clock.h"
#include "relay/admin/admin_api.h"

namespace zephyr {

/// Handles stops, bans and revocations on the control thread. The references outlive the requests
/// of `router`.
void set_moderation_handlers(AdminRouter& router, const AdminApi& api, NodeCore& core,
                             const Clock& clock);

}  // namespace zephyr
