#pragma once

#include "client/viewer.h"
#include "testbed/load/load_thread.h"

namespace zephyr {

/// One subscription of a `LoadViewer`. It verifies and records what arrives.
class LoadSubscription final : private ViewerListener {
 public:
  /// `history` names the viewer and the stream. `config` needs no token.
  LoadSubscription(LoadThread& thread, Client& client, NodeId edge, ViewerHistory history,
                   ViewerConfig config);

  void start_prefetch(PrefetchMode mode, TimePoint now) { viewer_.start_prefetch(mode, now); }
  void start_watching(TimePoint now);
  /// Call it last.
  ViewerHistory take_history(Duration leave_time);

 private:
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
  ViewerHistory history_;
  StreamName name_;
  Viewer viewer_;
};

}  // namespace zephyr
