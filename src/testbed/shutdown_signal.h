#pragma once

namespace zephyr {

/// Makes SIGINT, SIGTERM and SIGHUP set the flag that `is_shutdown_requested` returns.
void install_shutdown_handlers();
bool is_shutdown_requested();

}  // namespace zephyr
