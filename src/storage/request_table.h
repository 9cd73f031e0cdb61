#pragma once

#include <memory>

#include "base/ids.h"
#include "storage/retransmission_window.h"

namespace zephyr::storage {

/// Where to send the response to a request.
struct Caller {
  NodeId node;
  CallId call{};
  /// `Envelope.transmission_number` of the request, which is *active* while a copy of this pointer
  /// exists and no response has been sent.
  std::shared_ptr<const uint64_t> transmission_number;
  /// See `RpcEndpoint::RequestKind`.
  uint32_t request_kind = 0;
};

/// The active requests of one kind. A handler that drops a request keeps no copy of its `Caller`,
/// and so gets the repetition.
class RequestTable {
 public:
  /// Bounds the work that piles up behind a stalled disk.
  static constexpr size_t max_request_count = 65'536;

  [[nodiscard]] bool is_active(const Caller& caller) const;
  /// Returns false at `max_request_count`.
  bool try_add_request(const Caller& caller);
  void erase_request(const Caller& caller) { requests_.erase({caller.node, caller.call}); }

 private:
  absl::btree_map<std::pair<NodeId, CallId>, std::weak_ptr<const uint64_t>> requests_;
  /// Calls of `try_add_request` until the next search for dropped requests.
  size_t sweep_countdown_ = 0;
};

}  // namespace zephyr::storage
