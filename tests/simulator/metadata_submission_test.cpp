// Which refusals of a timed metadata item are final.

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace zephyr
