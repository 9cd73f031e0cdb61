#pragma once

namespace zephyr {

/// Sends READY=1 to the socket that NOTIFY_SOCKET names, if any, as in sd_notify(3). A service
/// manager sends no reload before that. Logs a failure.
void notify_service_manager();

}  // namespace zephyr
