// Changes of the configuration after most of its voters have restarted at once.

#include "known_issue.h"
#include "session/configured_fixture.h"

namespace zephyr {
namespace {

using VoterRestartTest = ConfiguredFixture;

// The down voter may be the only one that knows a decision; see journal/configuration.md.
TEST_F(VoterRestartTest, KnownIssueMovesACellAfterAStopWhileOneVoterStaysDown) {
  establish_session(first_edge, 1);
  cluster_.stop_node(registrar_c);
  restart_with_members({registrar_a, registrar_b, first_edge, second_edge, third_edge}, edges_);
  cluster_.run_for(20s);
  const bool has_moved = cluster_.get_cell(first_edge).version > 1;
  expect_known_issue([&] { EXPECT_TRUE(has_moved); });
}

}  // namespace
}  // namespace zephyr
