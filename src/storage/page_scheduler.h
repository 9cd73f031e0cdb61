#pragma once

#include "storage/segment_store.h"

namespace zephyr::storage {

/// Spreads the pages that this store lists over the iterations of the storage thread. A local
/// caller requests its next page at once, so one iteration would otherwise run whole listings.
class PageScheduler {
 public:
  using Handler = std::function<void(const Caller&, const pb::ListSegments&, TimePoint)>;

  PageScheduler(StorageContext& context, const SegmentStore& store, Handler handler)
      : context_(context), store_(store), handler_(std::move(handler)) {}

  /// Runs the handler during this call or later, in the order of the requests.
  void add_request(const Caller& caller, const pb::ListSegments& request, TimePoint now);

 private:
  void serve_requests(TimePoint now);
  /// The extents that the page of `request` has at most if they are full, and at least 1.
  [[nodiscard]] size_t estimate_cost(const pb::ListSegments& request) const;

  StorageContext& context_;
  const SegmentStore& store_;
  Handler handler_;
  std::deque<std::pair<Caller, pb::ListSegments>> requests_;
  /// If not 0, a timer resets it in the next iteration.
  size_t spent_cost_ = 0;
};

}  // namespace zephyr::storage
