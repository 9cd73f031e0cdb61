#include "auth/publish_token.h"
#include "auth/secret_file.h"
#include "base/clock.h"
#include "cli/command_registry.h"
#include "relay/token_key_source.h"

namespace zephyr {
namespace {

struct TokenOptions {
  std::filesystem::path state_directory;
  std::filesystem::path key_file;
  std::string stream_name;
  uint32_t lifetime_s = 24 * 3600;
};

void define_token_command(CLI::App& command) {
  command.description("Print a publish, play or replay token for one stream");
  const auto options = std::make_shared<TokenOptions>();
  CLI::Option_group& keys = *command.add_option_group("Key");
  keys.add_option("--state-dir", options->state_directory,
                  "Directory of `zephyr init` or `zephyr up`, or a relay's data directory");
  keys.add_option("--key-file", options->key_file, "One of the relay's auth.token_key_files");
  keys.require_option(1);
  CLI::Option_group& scopes = *command.add_option_group("Scope");
  scopes.add_option("--publish", options->stream_name, "Stream that the token may publish");
  const CLI::Option* play_option =
      scopes.add_option("--play", options->stream_name, "Stream that the token may watch live");
  const CLI::Option* replay_option = scopes.add_option(
      "--replay", options->stream_name, "Stream whose recordings the token may list and fetch");
  scopes.require_option(1);
  command.add_option("--lifetime-s", options->lifetime_s, "Seconds until the token expires")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  command.callback([options, play_option, replay_option] {
    const TokenScope scope = !play_option->empty()     ? TokenScope::play
                             : !replay_option->empty() ? TokenScope::replay
                                                       : TokenScope::publish;
    const StreamName name = get_value_or_throw(StreamName::parse(options->stream_name));
    const Bytes key = options->key_file.empty() ? find_token_key(options->state_directory)
                                                : read_secret_file(options->key_file);
    const WallTime expiry = Clock().get_wall_time() + std::chrono::seconds(options->lifetime_s);
    fmt::print("{}\n", create_token(key, scope, name, expiry));
  });
}

const CommandRegistration token_registration("token", define_token_command);

}  // namespace
}  // namespace zephyr
