// Which refusals of a timed metadata item are final.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "simulator/simulation.h"

namespace zephyr {
namespace {

class MetadataSubmissionTest : public testing::Test, public SimulationListener {
 protected:
  static constexpr NodeId edge{SiteId{0}, 0};
  static constexpr PublisherId publisher_id{1};

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      simulation_.submit_command(
          node, ClaimStream{publisher_id, name_, issued->ticket, 1, {.accepts_metadata = true}});
    }
  }

  /// Sends a keyframe if `video_codec` is set. Returns the cause of the next item's refusal.
  std::optional<MetadataRefusal::Cause> submit_after_frame(std::optional<Codec> video_codec) {
    const auto configuration =
        video_codec ? std::make_shared<CodecConfiguration>(*video_codec) : nullptr;
    simulation_.submit_command(edge, PublishFrame{publisher_id,
                                                  FrameSequence{frame_count_++},
                                                  simulation_.get_node_time(edge),
                                                  {.is_keyframe = video_codec.has_value(),
                                                   .configuration = configuration,
                                                   .payload = SharedBytes(Bytes(100))}});
    simulation_.run_for(100ms);
    std::optional<MetadataRefusal::Cause> cause;
    simulation_.run_core_task(edge, [&](NodeCore& core, TimePoint now) {
      if (const auto result = core.submit_metadata(name_, {"gift", "rose"}, now); !result) {
        cause = result.error().cause;
      }
    });
    simulation_.run_for(100ms);
    return cause;
  }

  const StreamName name_ = StreamName::parse("show").value();
  uint64_t frame_count_ = 0;
  const Scenario scenario_ = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/small.toml");
  Simulation simulation_{{}, scenario_, 1, *this};
};

TEST_F(MetadataSubmissionTest, RefusalIsFinalOnlyOnceTheSessionHasHadAKeyframe) {
  simulation_.run_for(4s);
  simulation_.submit_command(edge, RequestTicket{publisher_id, name_});
  simulation_.run_for(2s);
  EXPECT_EQ(submit_after_frame(std::nullopt), MetadataRefusal::Cause::no_session);
  EXPECT_EQ(submit_after_frame(Codec::h264), std::nullopt);
  EXPECT_EQ(submit_after_frame(Codec::opaque), MetadataRefusal::Cause::unsupported);
}

TEST_F(MetadataSubmissionTest, ConfirmsNoItemThatTheWriterDropsDuringAPauseOfTheVideo) {
  simulation_.run_for(4s);
  simulation_.submit_command(edge, RequestTicket{publisher_id, name_});
  simulation_.run_for(2s);
  ASSERT_EQ(submit_after_frame(Codec::h264), std::nullopt);
  const MetadataItem item{"gift", std::string(MetadataItem::max_data_bytes, 'x')};
  MetadataWriter writer;
  int confirmed_count = 0;
  const auto submit_item = [&](NodeCore& core, TimePoint now) {
    if (const auto result = core.submit_metadata(name_, item, now)) {
      ++confirmed_count;
      EXPECT_TRUE(writer.add_admitted_item(item));
    } else {
      EXPECT_EQ(result.error().cause, MetadataRefusal::Cause::excess_rate);
    }
  };
  for (int index = 0; index < 50; ++index) {
    simulation_.run_core_task(edge, submit_item);
    simulation_.run_for(50ms);
  }
  EXPECT_EQ(confirmed_count, 47);
  writer = {};
  ASSERT_EQ(submit_after_frame(Codec::h264), std::nullopt);
  simulation_.run_core_task(edge, submit_item);
  simulation_.run_for(50ms);
  EXPECT_EQ(confirmed_count, 48);
}

TEST_F(MetadataSubmissionTest, KnownIssueConfirmsNoItemThatNoPictureCarries) {
  simulation_.run_for(4s);
  simulation_.submit_command(edge, RequestTicket{publisher_id, name_});
  simulation_.run_for(2s);
  // No picture follows the item, so the publisher's failure would lose it.
  const auto refusal = submit_after_frame(Codec::h264);
  expect_known_issue([&] { EXPECT_TRUE(refusal.has_value()); });
}

}  // namespace
}  // namespace zephyr
