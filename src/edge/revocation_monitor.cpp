#include "edge/revocation_monitor.h"

#include "edge/exception_guard.h"

namespace zephyr {

RevocationWatch RevocationMonitor::watch_credential(std::string_view credential,
                                                    std::function<void()> close_client) {
  TokenIdentity identity = read_token_identity(credential);
  if (verifier_ == nullptr || identity.keys.empty()) {
    return nullptr;
  }
  const uint64_t id = next_id_++;
  for (const RevocationKey& key : identity.keys) {
    ids_by_key_.emplace(key, id);
  }
  watches_.emplace(id, Watch{std::move(identity), std::move(close_client)});
  return {this, [id](RevocationMonitor* monitor) { monitor->remove_watch(id); }};
}

std::function<void()> RevocationMonitor::remove_watch(uint64_t id) {
  const auto watch = watches_.extract(id);
  if (!watch) {
    return nullptr;
  }
  for (const RevocationKey& key : watch.mapped().identity.keys) {
    ids_by_key_.erase({key, id});
  }
  return std::move(watch.mapped().close_client);
}

size_t RevocationMonitor::handle_revocations(std::span<const RevocationKey> keys) {
  std::vector<uint64_t> revoked_ids;
  for (const RevocationKey& key : keys) {
    for (auto item = ids_by_key_.lower_bound({key, 0});
         item != ids_by_key_.end() && item->first == key; ++item) {
      if (verifier_->is_revoked(watches_.at(item->second).identity)) {
        revoked_ids.push_back(item->second);
      }
    }
  }
  size_t closed_count = 0;
  for (const uint64_t id : revoked_ids) {
    if (const std::function<void()> close_client = remove_watch(id)) {
      std::ignore = run_client_task(close_client);
      ++closed_count;
    }
  }
  return closed_count;
}

}  // namespace zephyr
