#pragma once

#include "client/viewer.h"
#include "testbed/load/load_thread.h"

namespace zephyr {

/// Follows a `ViewerPlan`: subscribes, verifies and records what arrives, and changes streams.
class LoadViewer final : public LoadClient, private ViewerListener {
 public:
  /// Schedules the first subscription. The caller applies `plan.read_pauses` to `client`.
  LoadViewer(LoadThread& thread, Client& client, ViewerPlan plan);

  void export_history(History& history) override;

 private:
  void start_subscription(StreamIndex stream, TimePoint now);
  void end_subscription(Duration time);

  void handle_frame(const Frame& frame, bool is_decodable, TimePoint now) override;
  [[nodiscard]] bool accepts_decode_only_frames() const override { return true; }
  void handle_decode_only_frame(const Frame& frame, TimePoint now) override;
  void handle_gap(const Gap& gap, TimePoint now) override;
  void handle_unknown_gap(const UnknownGap& gap, TimePoint now) override;
  void handle_flow_state(FlowState state, TimePoint now) override;
  void handle_edge_change(const std::string& address, TimePoint now) override;
  void handle_edge_error(const Error& error) override;
  void handle_rejection(const Error& error) override;

  LoadThread& thread_;
  const LoadContext& context_;
  Client& client_;
  ViewerPlan plan_;
  std::optional<Viewer> viewer_;
  /// The last one belongs to `viewer_`.
  std::vector<ViewerHistory> subscriptions_;
};

}  // namespace zephyr
