#include "edge/watch_pacer.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class WatchPacerTest : public testing::Test {
 protected:
  static constexpr int burst_count = WatchPacer::bulk_burst_count;

  static StreamName make_name(int index) { return *StreamName::parse(std::to_string(index)); }

  /// Submits the names 0 to `count - 1`, and returns how many commands are sent at once.
  size_t submit_names(int count) {
    for (int index = 0; index < count; ++index) {
      pacer_.submit_command(SetViewerCount{make_name(index), 1});
    }
    return count_due_commands();
  }

  size_t count_due_commands() {
    commands_.clear();
    pacer_.send_due_commands(now_);
    return commands_.size();
  }

  TimePoint now_{1000s};
  StreamName player_name_ = *StreamName::parse("player");
  std::atomic<TokenBucket> budget_;
  std::vector<EdgeCommand> commands_;
  WatchPacer pacer_{budget_, [this](const StreamName& name) { return name == player_name_; },
                    [this](EdgeCommand command) { commands_.push_back(std::move(command)); }};
};

TEST_F(WatchPacerTest, PacesBulkNamesAndLetsPlayerPass) {
  EXPECT_EQ(submit_names(5000), burst_count);
  now_ += 100 * WatchPacer::watch_interval;
  EXPECT_EQ(count_due_commands(), 100);
  pacer_.submit_command(SetViewerCount{player_name_, 1, /*has_resumed_viewer=*/true});
  pacer_.submit_command(RequestKeyframe{player_name_});
  pacer_.submit_command(SetViewerCount{player_name_, 2});
  ASSERT_EQ(count_due_commands(), 2);
  EXPECT_EQ(std::get<SetViewerCount>(commands_[0]).viewer_count, 2);
  EXPECT_TRUE(std::get<SetViewerCount>(commands_[0]).has_resumed_viewer);
  EXPECT_TRUE(holds_alternative<RequestKeyframe>(commands_[1]));
}

TEST_F(WatchPacerTest, LiveStreamIsRefundedAndNotPaced) {
  submit_names(5000);
  pacer_.handle_stream_state(make_name(0), StreamState::live);
  pacer_.handle_stream_state(make_name(1), StreamState::ended);
  EXPECT_EQ(count_due_commands(), 1);
  commands_.clear();
  pacer_.submit_command(SetViewerCount{make_name(0), 2});
  pacer_.submit_command(SetViewerCount{make_name(1), 2});
  EXPECT_EQ(commands_.size(), 1);
}

TEST_F(WatchPacerTest, UnsubscribesOnlyWhatTheCoreKnows) {
  submit_names(5000);
  commands_.clear();
  for (int index = 0; index < 5000; ++index) {
    pacer_.submit_command(SetViewerCount{make_name(index), 0});
  }
  EXPECT_EQ(commands_.size(), burst_count);
  EXPECT_FALSE(pacer_.has_queued_commands());
}

}  // namespace
}  // namespace zephyr
