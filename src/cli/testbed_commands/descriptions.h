#pragma once

#include <map>
#include <string>

namespace zephyr {

/// The commands of `zephyr-testbed` by name. `zephyr` lists them, and executes that program for
/// them.
inline const std::map<std::string, std::string> testbed_command_descriptions{
    {"check", "Merge the history files of one run and check every promise"},
    {"emulate", "Pass one UDP flow through an emulated link; print its counters at exit"},
    {"run", "Run a scenario's workload and events, and check every promise"},
    {"shape", "Run a program behind an emulated last mile"},
    {"simulate", "Check the promises under random faults in the deterministic simulator"},
    {"up", "Start a scenario's relays and link emulator on this machine"},
};

}  // namespace zephyr
