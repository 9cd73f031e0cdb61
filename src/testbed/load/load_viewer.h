#pragma once

#include "testbed/load/load_subscription.h"

namespace zephyr {

/// Follows a `ViewerPlan`: watches one stream or room at a time, and swipes to the next.
class LoadViewer final : public LoadClient {
 public:
  /// Schedules the first subscription. The caller applies `plan.read_pauses` to `client`.
  LoadViewer(LoadThread& thread, Client& client, ViewerPlan plan);

  void export_history(History& history) override;

 private:
  using SubscriptionList = std::vector<std::unique_ptr<LoadSubscription>>;

  /// Returns the subscriptions of the room of `stream`, which have not started.
  SubscriptionList create_subscriptions(StreamIndex stream);
  /// Ends the current view, starts that of `next_subscriptions_`, and schedules its end.
  void start_view(TimePoint now);
  /// Of the view that starts at `start_time`.
  Duration draw_end_time(Duration start_time);
  void end_view(Duration time);

  LoadThread& thread_;
  const LoadContext& context_;
  Client& client_;
  ViewerPlan plan_;
  /// The defaults in a battle.
  ViewerGroup group_;
  SubscriptionList subscriptions_;
  SubscriptionList next_subscriptions_;
  std::vector<ViewerHistory> histories_;
};

}  // namespace zephyr
