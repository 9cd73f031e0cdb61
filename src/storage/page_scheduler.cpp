#include "storage/page_scheduler.h"

namespace zephyr::storage {
namespace {

constexpr size_t full_page_cost = 16;
/// A few milliseconds of work.
constexpr size_t max_iteration_cost = 4 * full_page_cost;
/// Further requests are dropped, and their callers repeat them.
constexpr size_t max_queued_requests = 16384;

}  // namespace

void PageScheduler::add_request(const Caller& caller, const pb::ListSegments& request,
                                TimePoint now) {
  if (requests_.size() < max_queued_requests) {
    requests_.emplace_back(caller, request);
    serve_requests(now);
  }
}

void PageScheduler::serve_requests(TimePoint now) {
  while (!requests_.empty() && spent_cost_ < max_iteration_cost) {
    if (spent_cost_ == 0) {
      context_.timers.schedule_timer(now + Duration(1), [this](TimePoint time) {
        spent_cost_ = 0;
        serve_requests(time);
      });
    }
    const auto [caller, request] = std::move(requests_.front());
    requests_.pop_front();
    spent_cost_ += estimate_cost(request);
    handler_(caller, request, now);
  }
}

size_t PageScheduler::estimate_cost(const pb::ListSegments& request) const {
  const SegmentId first = from_proto(request.first());
  const auto& extents = store_.get_extents();
  size_t cost = 0;
  for (auto extent = extents.lower_bound(get_extent_id(first));
       cost < full_page_cost && extent != extents.end() &&
       extent->first.first_segment.stream == first.stream;
       ++extent) {
    ++cost;
  }
  return std::max<size_t>(cost, 1);
}

}  // namespace zephyr::storage
