#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace zephyr {

/// The number under which a helper process gets the `descriptor` of `spawn_helper_process`.
inline constexpr int helper_descriptor = 3;

/// Starts this executable with `arguments`, by which a `gnu::constructor` function recognizes its
/// helper process. Returns an `errno` value, or 0 and sets `process_id`.
int spawn_helper_process(std::vector<std::string> arguments, int descriptor, pid_t& process_id);

}  // namespace zephyr
