#include "testbed/shutdown_signal.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace zephyr {
namespace {

std::atomic<bool> has_shutdown_signal = false;

}  // namespace

void install_shutdown_handlers() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { has_shutdown_signal = true; });
  }
}

bool is_shutdown_requested() {
  return has_shutdown_signal;
}

}  // namespace zephyr
