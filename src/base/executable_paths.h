#pragma once

#include <string>

namespace zephyr {

/// The relay's executable, `zephyr`, is accompanied by `zephyr-testbed`: its own path with that
/// suffix. A process of either program can call both functions.
std::string get_relay_executable();
std::string get_testbed_executable();

}  // namespace zephyr
