#pragma once

#include <absl/container/btree_set.h>

#include "base/edge_messages.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// Replicates the states of pinned HLS playlists at the members of each stream's cell. The first
/// member that answers orders concurrent proposals. An edge also keeps the last state that it got.
class PlaylistStateStore {
 public:
  using Callback = std::function<void(const PlaylistState& state)>;

  PlaylistStateStore(StorageContext& context, TimePoint now);

  /// See `ExchangePlaylistState`. `callback` runs once, possibly before this function returns.
  void exchange_state(const ExchangePlaylistState& request, Callback callback, TimePoint now);
  void handle_merge(const Caller& caller, const pb::MergePlaylistState& request, TimePoint now);

 private:
  struct Entry {
    PlaylistState state;
    TimePoint expiry_time;
  };

  struct Exchange {
    ExchangePlaylistState request;
    /// Empty once it has run.
    Callback callback;
    size_t quorum_size = 0;
    /// The reachable ones whose calls have not failed.
    std::vector<NodeId> members;
    std::vector<PlaylistState> member_states;
    size_t pending_call_count = 0;
    /// Members up to release 0.3.0 refuse the request.
    size_t refusal_count = 0;
  };
  using ExchangePtr = std::shared_ptr<Exchange>;

  void call_member(const ExchangePtr& exchange, NodeId member, const PlaylistState& state,
                   std::function<void(std::optional<PlaylistState>, TimePoint)> callback,
                   TimePoint now);
  void propose_state(const ExchangePtr& exchange, TimePoint now);
  void replicate_state(const ExchangePtr& exchange, const PlaylistState& state, TimePoint now);
  void try_finish_exchange(Exchange& exchange, TimePoint now);

  [[nodiscard]] PlaylistState get_state(const std::string& key) const;
  void set_state(const std::string& key, const PlaylistState& state, TimePoint now);
  void insert_entry(const std::string& key, const PlaylistState& state, TimePoint now);
  PlaylistState extract_entry(const std::string& key);

  StorageContext& context_;
  /// By metadata key.
  absl::btree_map<std::string, Entry> entries_;
  absl::btree_set<std::pair<TimePoint, std::string>> keys_by_expiry_;
  size_t size_bytes_ = 0;
};

}  // namespace zephyr::storage
