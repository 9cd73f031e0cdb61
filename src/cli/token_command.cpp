#include "cli/command_registry.h"
#include "testbed/cluster.h"

namespace zephyr {
namespace {

struct TokenOptions {
  std::filesystem::path state_directory;
  std::string stream_name;
  uint32_t lifetime_s = 24 * 3600;
};

void define_token_command(CLI::App& command) {
  command.description("Print a publish or play token for one stream");
  const auto options = std::make_shared<TokenOptions>();
  command
      .add_option("--state-dir", options->state_directory,
                  "Directory with cluster.secret: of `zephyr up`, or a relay's data directory")
      ->required();
  CLI::Option_group& scopes = *command.add_option_group("Scope");
  scopes.add_option("--publish", options->stream_name, "Stream that the token may publish");
  const CLI::Option* play_option = scopes.add_option("--play", options->stream_name,
                                                     "Stream that the token may play and replay");
  scopes.require_option(1);
  command.add_option("--lifetime-s", options->lifetime_s, "Seconds until the token expires")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.callback([options, play_option] {
    const TokenScope scope = play_option->empty() ? TokenScope::publish : TokenScope::play;
    fmt::print("{}\n",
               create_cluster_token(options->state_directory, scope,
                                    get_value_or_throw(StreamName::parse(options->stream_name)),
                                    std::chrono::seconds(options->lifetime_s)));
  });
}

const CommandRegistration registration("token", define_token_command);

}  // namespace
}  // namespace zephyr
