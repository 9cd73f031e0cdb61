#pragma once

#include <map>

#include "last_mile/media_session.h"
#include "protocols/native/native_viewer_channel.h"
#include "protocols/quic/session_carrier.h"
#include "simulated_edge.h"
#include "simulated_source.h"
#include "testbed/last_mile/last_mile_model.h"

namespace zephyr {

struct ViewFigures {
  /// To the first picture. A view that ends without one counts if it has waited `min_failed_wait`.
  static constexpr Duration min_failed_wait = 1s;
  DurationHistogram join;
  /// The views that are not a phone's first.
  DurationHistogram swipe_join;
  /// Pictures from each view's first live frame or gap on.
  uint64_t expected_count = 0;
  std::array<uint64_t, max_rendition_count> decodable_counts{};
  uint64_t downlink_bytes = 0;
};

/// A viewer's connection: the edge's subscriptions and session, the last mile, and the client's
/// session. Requests take half the round trip and are never lost.
class SimulatedPhone final : public WriteTarget {
 public:
  /// The references must outlive the object.
  SimulatedPhone(Simulation& simulation, SimulatedEdge& edge, const LastMileProfile& profile,
                 uint64_t seed, ViewFigures& figures);

  /// Subscribes to the streams of the next view, which `start_view` shows.
  void open_view(std::span<const SimulatedSource* const> sources, SubscriptionOptions options);
  /// Ends the current view.
  void start_view();
  void advance_time();

 private:
  struct View {
    const SimulatedSource* source = nullptr;
    SubscriptionOptions options;
    /// `never` before `start_view`.
    TimePoint start_time = never;
    bool is_swipe = false;
    /// The broadcast began after the view, which therefore has no join time.
    bool is_early = false;
    bool has_picture = false;
    DecoderPosition decoder;
    uint64_t gap_end = 0;
    bool is_prefetch_interrupted = false;
  };

  void flush_output(TimePoint now) override;
  void subscribe_view(const View& view);
  void unsubscribe_view(ChannelId channel);
  /// Runs `request` at the edge.
  void send_request(std::function<void()> request);
  void handle_message(ByteSpan bytes);
  void handle_gap(View& view, const proto::native::GapReport& gap);
  void handle_frame(View& view, const Frame& frame, bool is_decodable);
  Bytes handle_drop(const last_mile::OutgoingMessage& message);
  void record_join(const View& view);
  void send_packets();

  Simulation& simulation_;
  SimulatedEdge& edge_;
  ViewFigures& figures_;
  Duration round_trip_;
  /// Requests wait for the handshake.
  Duration connection_time_;
  LastMileModel model_;
  last_mile::MediaSession edge_session_;
  last_mile::MediaSession client_session_;
  SessionCarrier carrier_{nullptr};
  std::multimap<TimePoint, std::pair<LastMileDirection, Bytes>> packets_;
  TimePoint wakeup_ = never;
  std::map<ChannelId, NativeViewerChannel> channels_;
  std::map<ChannelId, View> views_;
  uint32_t channel_count_ = 0;
  bool has_started_ = false;
};

}  // namespace zephyr
