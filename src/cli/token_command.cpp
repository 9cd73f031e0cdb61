#include "auth/publish_token.h"
#include "auth/secret_file.h"
#include "base/clock.h"
#include "base/file_io.h"
#include "cli/command_registry.h"
#include "relay/token_key_source.h"

namespace zephyr {
namespace {

struct TokenOptions {
  std::filesystem::path state_directory;
  std::filesystem::path key_file;
  std::filesystem::path private_key_file;
  TokenClaims claims;
  uint32_t lifetime_s = 24 * 3600;
};

std::string sign_token(const TokenOptions& options) {
  if (options.private_key_file.empty()) {
    return create_token(options.key_file.empty() ? find_token_key(options.state_directory)
                                                 : read_secret_file(options.key_file),
                        options.claims);
  }
  const auto key = AsymmetricKey::parse_private_key(read_file(options.private_key_file));
  if (!key) {
    throw_error("{} {}", options.private_key_file.string(), key.error().message);
  }
  return create_token(*key, options.claims);
}

void define_token_command(CLI::App& command) {
  command.description("Print a publish, play or replay token for one stream");
  const auto options = std::make_shared<TokenOptions>();
  CLI::Option_group& keys = *command.add_option_group("Key");
  keys.add_option("--state-dir", options->state_directory,
                  "Directory of `zephyr init` or `zephyr up`, or a relay's data directory");
  keys.add_option("--key-file", options->key_file, "One of the relay's auth.token_key_files");
  keys.add_option("--private-key-file", options->private_key_file,
                  "The private key to one of the relay's auth.token_public_key_files");
  keys.require_option(1);
  CLI::Option_group& scopes = *command.add_option_group("Scope");
  CLI::Option* publish_option =
      scopes.add_option("--publish", options->claims.subject, "Stream that the token may publish");
  const CLI::Option* play_option = scopes.add_option(
      "--play", options->claims.subject,
      "Stream that the token may watch live, or PREFIX* for all with that prefix");
  CLI::Option* replay_option = scopes.add_option(
      "--replay", options->claims.subject, "Stream whose recordings the token may list and fetch");
  scopes.require_option(1);
  command.add_option("--lifetime-s", options->lifetime_s, "Seconds until the token expires")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  command.add_option("--user-id", options->claims.user_id, "User id by which it can be revoked");
  command.add_option("--token-id", options->claims.token_id, "Token id by which it can be revoked");
  command
      .add_flag_callback(
          "--no-record", [options] { options->claims.recording.is_recorded = false; },
          "Record none of the token's broadcasts")
      ->needs(publish_option);
  command
      .add_option("--record-regions", options->claims.recording.regions,
                  "The only regions that may store its recordings, separated by commas")
      ->delimiter(',')
      ->needs(publish_option);
  command
      .add_flag("--without-quorum", options->claims.replays_without_quorum,
                "Allow a partial replay from an edge that cannot know whether it was deleted")
      ->needs(replay_option);
  command.callback([options, play_option, replay_option] {
    TokenClaims& claims = options->claims;
    claims.scope = !play_option->empty()     ? TokenScope::play
                   : !replay_option->empty() ? TokenScope::replay
                                             : TokenScope::publish;
    const bool is_prefix = claims.scope == TokenScope::play && claims.subject.ends_with('*');
    if (const std::string name =
            claims.subject.substr(0, claims.subject.size() - (is_prefix ? 1 : 0));
        !is_prefix || !name.empty()) {
      get_value_or_throw(StreamName::parse(name));
    }
    const WallTime now = Clock().get_wall_time();
    claims.expiry = now + std::chrono::seconds(options->lifetime_s);
    if (claims.user_id) {
      claims.issue_time = now;
    }
    fmt::print("{}\n", sign_token(*options));
  });
}

const CommandRegistration token_registration("token", define_token_command);

}  // namespace
}  // namespace zephyr
