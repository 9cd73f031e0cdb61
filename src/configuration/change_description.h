#pragma once

#include "configuration/configuration.h"

namespace zephyr {

/// One line for each site, node, link or cell that differs between `current` and `target`.
std::vector<std::string> describe_differences(const Topology& current, const Topology& target);

/// One line for each member change that takes the cells of `current` to the target of `next`, and
/// one for the repair that follows a removal.
std::vector<std::string> describe_steps(const Topology& current, const Configuration& next);

}  // namespace zephyr
