#include "edge/viewer_quota.h"

#include "edge/watch_pacer.h"

namespace zephyr {
namespace {

ShareOwner get_owner(WriteTarget& target) {
  return {target.get_client_key(), &target};
}

bool has_bulk_subscriptions(const WriteTarget& target) {
  return target.subscription_count > ViewerQuota::max_player_subscription_count;
}

bool is_next_subscription_bulk(const WriteTarget& target) {
  return target.subscription_count >= ViewerQuota::max_player_subscription_count;
}

std::string get_main_name(const LiveStream& stream) {
  return stream.get_name().derive_rendition_name(0).get_text();
}

}  // namespace

ViewerQuota::Viewer::Viewer(ViewerQuota& owner, LiveStream& stream, WriteTarget& write_target,
                            ViewerEncoder& encoder, const SubscriptionOptions& options,
                            EvictionHandler handler, TimePoint now)
    : Subscription(stream, write_target, encoder, options, now),
      quota(owner),
      target(write_target),
      evict(std::move(handler)) {
  ++target.subscription_count;
  target.add_admission();
}

ViewerQuota::Viewer::~Viewer() {
  quota.remove_viewer(*this);
  --target.subscription_count;
  target.remove_admission();
}

ViewerQuota::ViewerQuota(const EdgeConfig& config, EdgeStatistics& statistics,
                         std::atomic<size_t>& edge_waiting_count)
    : config_(config), statistics_(statistics), edge_waiting_count_(edge_waiting_count) {}

void ViewerQuota::update_audience(const std::string& name, const auto& change_audience) {
  Audience& audience = audiences_[name];
  const auto is_charged = [&] { return !audience.empty() && audience.size() < min_audience_size; };
  if (is_charged()) {
    waiting_streams_.remove_item(audience.front(), get_owner(audience.front().target));
    --edge_waiting_count_;
  }
  change_audience(audience);
  if (is_charged()) {
    waiting_streams_.add_item(audience.front(), get_owner(audience.front().target));
    ++edge_waiting_count_;
  } else if (audience.empty()) {
    audiences_.erase(name);
  }
  statistics_.waiting_streams.set(static_cast<int64_t>(audiences_.size()));
}

std::unique_ptr<Subscription> ViewerQuota::create_subscription(
    LiveStream& stream, WriteTarget& target, ViewerEncoder& encoder,
    const SubscriptionOptions& options, EvictionHandler evict, TimePoint now) {
  auto viewer =
      std::make_unique<Viewer>(*this, stream, target, encoder, options, std::move(evict), now);
  const bool is_bulk = has_bulk_subscriptions(target);
  if (is_bulk) {
    bulk_viewers_.add_item(*viewer, get_owner(target));
  }
  if (viewer->evict && target.get_viewer_cost() > viewer_cost::tcp) {
    udp_viewers_.push_back(*viewer);
  }
  if (!has_publisher(stream.get_state().state)) {
    update_audience(get_main_name(stream), [&](Audience& audience) {
      audience.insert(is_bulk ? audience.end() : audience.begin(), *viewer);
    });
  }
  return viewer;
}

void ViewerQuota::remove_viewer(Viewer& viewer) {
  if (viewer.BulkHook::is_linked()) {
    bulk_viewers_.remove_item(viewer, get_owner(viewer.target));
  }
  if (viewer.UdpHook::is_linked()) {
    udp_viewers_.erase(udp_viewers_.iterator_to(viewer));
  }
  if (viewer.AudienceHook::is_linked()) {
    update_audience(get_main_name(viewer.get_stream()),
                    [&](Audience& audience) { audience.erase(audience.iterator_to(viewer)); });
  }
}

void ViewerQuota::evict_viewer(Viewer& viewer, const std::string& reason) {
  statistics_.evicted_viewers.add();
  remove_viewer(viewer);
  if (const EvictionHandler evict = std::exchange(viewer.evict, nullptr)) {
    evict(reason);
  } else {
    viewer.target.close_target(reason);
  }
}

void ViewerQuota::evict_newest_udp_viewers(const std::string& reason) {
  constexpr size_t eviction_divisor = 10;
  const size_t kept_count =
      std::max(udp_viewers_.size() - udp_viewers_.size() / eviction_divisor, min_udp_viewer_count);
  while (udp_viewers_.size() > kept_count) {
    WriteTarget& target = udp_viewers_.back().target;
    evict_viewer(udp_viewers_.back(), reason);
    if (target.subscription_count == 0) {
      target.reservation.reset();
    }
  }
}

Result<void> ViewerQuota::reserve_waiting_stream(WriteTarget& target) {
  // A worker may exceed its equal share until the edge is at its limit.
  if (edge_waiting_count_ < config_.max_waiting_stream_count ||
      waiting_streams_.get_item_count() * config_.worker_count < config_.max_waiting_stream_count) {
    return {};
  }
  const std::string reason = fmt::format(
      "this edge is at its limit of {} streams that viewers wait for, and this client holds the "
      "most of them",
      config_.max_waiting_stream_count);
  Viewer& victim = *waiting_streams_.find_largest_holder_item();
  if (is_next_subscription_bulk(target)) {
    auto share = waiting_streams_.get_share(get_owner(target));
    share.address_count += victim.target.get_client_key() == target.get_client_key() ? 0 : 1;
    ++share.connection_count;
    if (share >= waiting_streams_.get_share(get_owner(victim.target))) {
      return std::unexpected(Error{reason});
    }
  }
  const std::string name = get_main_name(victim.get_stream());
  while (audiences_.contains(name)) {
    evict_viewer(audiences_.at(name).back(), reason);
  }
  return {};
}

ViewerQuota::Viewer* ViewerQuota::find_evictable_viewer() {
  Viewer* bulk = bulk_viewers_.find_largest_holder_item();
  // Its connection has closed other subscriptions since.
  for (; bulk != nullptr && !has_bulk_subscriptions(bulk->target);
       bulk = bulk_viewers_.find_largest_holder_item()) {
    bulk_viewers_.remove_item(*bulk, get_owner(bulk->target));
  }
  Viewer* waiting = waiting_streams_.find_largest_holder_item();
  if (waiting == nullptr || waiting_streams_.get_share(get_owner(waiting->target)).address_count <=
                                max_player_subscription_count) {
    return bulk;
  }
  return bulk == nullptr || waiting->target.subscription_count >= bulk->target.subscription_count
             ? waiting
             : bulk;
}

bool ViewerQuota::try_reserve_viewer(const WriteTarget& target) {
  Viewer* victim = is_next_subscription_bulk(target) ? nullptr : find_evictable_viewer();
  if (victim != nullptr) {
    evict_viewer(*victim, fmt::format("this edge is at its limit of {} viewers, and this client "
                                      "holds the most subscriptions",
                                      config_.max_viewer_count));
  }
  return victim != nullptr;
}

void ViewerQuota::handle_stream_start(const StreamName& name) {
  if (audiences_.contains(name.get_text())) {
    update_audience(name.get_text(), [](Audience& audience) { audience.clear(); });
  }
}

bool ViewerQuota::has_waiting_player(const StreamName& name) const {
  const auto entry = audiences_.find(name.get_text());
  return entry != audiences_.end() && !entry->second.front().BulkHook::is_linked();
}

}  // namespace zephyr
