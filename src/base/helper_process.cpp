#include "base/helper_process.h"

#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace zephyr {

int spawn_helper_process(std::vector<std::string> arguments, int descriptor, pid_t& process_id) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, descriptor, helper_descriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, helper_descriptor + 1);
  // The relay needs its helpers during the stop that follows a signal to its process group.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGXFSZ}) {
    sigaddset(&blocked_signals, signal);
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  const int error =
      posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace zephyr
