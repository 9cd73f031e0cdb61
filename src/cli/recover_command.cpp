#include "base/error.h"
#include "base/file_io.h"
#include "cli/command_registry.h"
#include "relay/recovery_declaration.h"
#include "session/incarnation.h"

namespace zephyr {
namespace {

struct RecoverOptions {
  std::filesystem::path data_directory;
  uint64_t incarnation = 0;
};

void define_recover_command(CLI::App& command) {
  command.description("Declare to a stopped registrar that its quorum was lost or restored");
  const auto options = std::make_shared<RecoverOptions>();
  command.add_option("--data-dir", options->data_directory, "The relay's data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--incarnation", options->incarnation,
                  "A number above every value that zephyr_session_incarnation has had")
      ->required()
      ->check(CLI::Range(uint64_t{1}, max_declared_incarnation));
  command.callback([options] {
    const std::optional<FileDescriptor> lock = try_lock_directory(options->data_directory);
    if (!lock) {
      throw_error("a relay is using {}; stop it first", options->data_directory.string());
    }
    write_recovery_declaration(options->data_directory, options->incarnation);
    fmt::print(
        "Start the relay. Each of its cells that has no running quorum continues in incarnation {} "
        "or higher, and refuses its earlier tickets.\n",
        options->incarnation);
  });
}

const CommandRegistration recover_registration("recover", define_recover_command);

}  // namespace
}  // namespace zephyr
