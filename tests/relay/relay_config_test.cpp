#include "relay/relay_config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/file_io.h"
#include "relay/config_reloader.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RelayConfigTest : public testing::Test {
 public:
  RelayConfigTest() { std::filesystem::create_directories(directory); }
  ~RelayConfigTest() override { std::filesystem::remove_all(directory); }

  RelayConfig load_config(std::string_view text, std::vector<std::string> overrides = {}) const {
    write_file_atomically(directory / "relay.toml", text);
    return load_relay_config({directory / "relay.toml", directory, std::move(overrides)});
  }

  RelayConfig load_default_config() const {
    return load_relay_config({.data_directory = directory});
  }

  void expect_error(std::string_view text, const std::string& expected) const {
    EXPECT_THAT([&] { load_config(text); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
  }

  std::filesystem::path directory = fmt::format("{}/relay-{}", testing::TempDir(), getpid());
};

TEST_F(RelayConfigTest, DefaultsAreSafeAndTheSecretPersists) {
  const RelayConfig config = load_default_config();
  EXPECT_TRUE(config.admin_address.is_loopback());
  EXPECT_FALSE(config.token_policy.allows_anonymous_publish);
  EXPECT_EQ(std::filesystem::status(directory / "cluster.secret").permissions(),
            std::filesystem::perms{0600});
  EXPECT_EQ(load_default_config().cluster_secret, config.cluster_secret);
}

TEST_F(RelayConfigTest, OverridesTakePrecedence) {
  EXPECT_EQ(load_config("[edge]\nworkers = 2", {"edge.workers=5"}).edge.worker_count, 5);
}

TEST_F(RelayConfigTest, LogsHomeArrivalsOnlyIfConfigured) {
  EXPECT_FALSE(load_default_config().core.logs_home_arrivals);
  EXPECT_TRUE(load_config("admin.home_directory_ages = true").core.logs_home_arrivals);
}

TEST_F(RelayConfigTest, NamesTheCauseOfAnError) {
  expect_error("[edge]\nworker = 2", "relay.toml:2: edge.worker is an unknown key");
  expect_error("[rtmp]\nlisten = '1935'", "relay.toml:2: rtmp.listen is unusable");
  expect_error("[admin]\nlisten = '0.0.0.0:1'", "admin.token_file is required");
  expect_error("[node]\nname = 'sin'", "needs node.topology_file");
  expect_error("[node]\ntopology_file = 'absent.toml'", (directory / "absent.toml").string());
}

TEST_F(RelayConfigTest, RejectsFileWithoutKeys) {
  for (const std::string_view text : {"", "\xEF\xBB\xBF\r\n", "# sin/0\n", "[node]\n[auth]\n"}) {
    expect_error(text, "relay.toml has no keys");
  }
}

TEST_F(RelayConfigTest, RejectsDanglingLinkInDataDirectory) {
  std::filesystem::create_symlink("absent.toml", directory / "relay.toml");
  EXPECT_THROW(load_default_config(), std::runtime_error);
}

TEST_F(RelayConfigTest, ReloadNeedsRestartForUnlistedKey) {
  const RelayConfig initial = load_default_config();
  RelayConfig next = initial;
  next.settings["future.key"] = "1";
  EXPECT_THAT(summarize_reload(initial, initial, next).restart_keys, ElementsAre("future.key"));
  EXPECT_THAT(summarize_reload(initial, next, next).restart_keys, ElementsAre("future.key"));
  EXPECT_THAT(summarize_reload(initial, next, initial).restart_keys, IsEmpty());
  EXPECT_THAT(summarize_reload(initial, next, initial).applied_keys, IsEmpty());
}

TEST_F(RelayConfigTest, ReloadComparesContentOfNamedFiles) {
  const auto load_with_secret = [&](char character) {
    write_file_atomically(directory / "secret", std::string(32, character));
    write_file_atomically(directory / "offset", character == 'a' ? "0" : "1");
    return load_config(
        "srt.passphrase_file = 'secret'\nauth.token_key_files = ['secret']\n"
        "clock.wall_offset_file = 'offset'");
  };
  const RelayConfig initial = load_with_secret('a');
  const ReloadSummary summary = summarize_reload(initial, initial, load_with_secret('b'));
  EXPECT_THAT(summary.applied_keys, ElementsAre("auth.token_key_files"));
  EXPECT_THAT(summary.restart_keys, ElementsAre("srt.passphrase_file"));
}

TEST_F(RelayConfigTest, ReloadNamesBackbonePortChangedInTopology) {
  const auto load_with_port = [&](int port) {
    write_file_atomically(
        directory / "topology.toml",
        fmt::format("[[sites]]\nname = 'sin'\nregion = 'asia'\nlatitude = 0\n"
                    "longitude = 0\nnodes = [{{backbone_address = '127.0.0.1:{}'}}]",
                    port));
    write_file_atomically(directory / "cluster.secret", std::string(32, 's'));
    return load_config("node = {name = 'sin', topology_file = 'topology.toml'}");
  };
  const RelayConfig initial = load_with_port(1);
  EXPECT_THAT(summarize_reload(initial, initial, load_with_port(2)).restart_keys,
              ElementsAre("backbone.listen"));
}

}  // namespace
}  // namespace zephyr
