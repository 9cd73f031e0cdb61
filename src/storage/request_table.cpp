#include "storage/request_table.h"

namespace zephyr::storage {

bool RequestTable::is_active(const Caller& caller) const {
  const auto request = requests_.find({caller.node, caller.call});
  return request != requests_.end() && !request->second.expired();
}

bool RequestTable::try_add_request(const Caller& caller) {
  if (sweep_countdown_-- == 0) {
    absl::erase_if(requests_, [](const auto& request) { return request.second.expired(); });
    // Each call thus pays for at most 16 entries of a search.
    sweep_countdown_ = requests_.size() / 16;
  }
  if (requests_.size() >= max_request_count) {
    return false;
  }
  requests_[{caller.node, caller.call}] = caller.transmission_number;
  return true;
}

}  // namespace zephyr::storage
