#include "relay/relay_config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/file_io.h"

namespace zephyr {
namespace {

class RelayConfigTest : public testing::Test {
 public:
  RelayConfigTest() { std::filesystem::create_directories(directory); }
  ~RelayConfigTest() override { std::filesystem::remove_all(directory); }

  RelayConfig load_config(std::string_view text, std::vector<std::string> overrides = {}) const {
    write_file_atomically(directory / "relay.toml", text);
    return load_relay_config({directory / "relay.toml", directory, std::move(overrides)});
  }

  void expect_error(std::string_view text, const std::string& expected) const {
    EXPECT_THAT([&] { load_config(text); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
  }

  std::filesystem::path directory = fmt::format("{}/relay-{}", testing::TempDir(), getpid());
};

TEST_F(RelayConfigTest, DefaultsAreSafeAndTheSecretPersists) {
  const RelayConfig config = load_config("");
  EXPECT_TRUE(config.admin_address.is_loopback());
  EXPECT_FALSE(config.token_policy.allows_anonymous_publish);
  EXPECT_EQ(std::filesystem::status(directory / "cluster.secret").permissions(),
            std::filesystem::perms{0600});
  EXPECT_EQ(load_config("").cluster_secret, config.cluster_secret);
}

TEST_F(RelayConfigTest, OverridesTakePrecedence) {
  EXPECT_EQ(load_config("[edge]\nworkers = 2", {"edge.workers=5"}).edge.worker_count, 5);
}

TEST_F(RelayConfigTest, LogsHomeArrivalsOnlyIfConfigured) {
  EXPECT_FALSE(load_config("").core.logs_home_arrivals);
  EXPECT_TRUE(load_config("admin.home_directory_ages = true").core.logs_home_arrivals);
}

TEST_F(RelayConfigTest, NamesTheCauseOfAnError) {
  expect_error("[edge]\nworker = 2", "relay.toml:2: edge.worker is an unknown key");
  expect_error("[rtmp]\nlisten = '1935'", "relay.toml:2: rtmp.listen is unusable");
  expect_error("[admin]\nlisten = '0.0.0.0:1'", "admin.token_file is required");
  expect_error("[node]\nname = 'sin'", "needs node.topology_file");
  expect_error("[node]\ntopology_file = 'absent.toml'", (directory / "absent.toml").string());
}

}  // namespace
}  // namespace zephyr
