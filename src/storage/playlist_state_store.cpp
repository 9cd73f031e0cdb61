#include "storage/playlist_state_store.h"

#include "storage/index_client.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view member_key_prefix = "storage/1/member_playlist/";
/// Separate, because a member also has proposals that have reached no quorum.
constexpr std::string_view edge_key_prefix = "storage/1/edge_playlist/";
/// Beyond this, the entries that expire first are erased.
constexpr size_t max_size_bytes = size_t{32} << 20;
constexpr size_t entry_overhead_bytes = 320;
/// Since the last change of a state. Only a deletion needs one whose `gap_count` is 0.
constexpr Duration volatile_lifetime = 10min;
constexpr Duration persistent_lifetime = 24h;
/// A state with gaps is written again after this many versions.
constexpr uint64_t versions_per_write = 16;

void to_proto(const PlaylistState& state, pb::PlaylistState* output) {
  output->set_version(state.version);
  output->set_gap_count(state.gap_count);
  output->set_value(state.value);
  output->set_is_restored(state.is_restored);
}

PlaylistState from_proto(const pb::PlaylistState& state) {
  return {state.version(), state.gap_count(), state.value(), state.is_restored()};
}

}  // namespace

PlaylistStateStore::PlaylistStateStore(StorageContext& context, TimePoint now) : context_(context) {
  for (const std::string_view prefix : {member_key_prefix, edge_key_prefix}) {
    context.metadata.scan_prefix(prefix, [&](std::string_view key, ByteSpan value) {
      if (auto state = parse_message<pb::PlaylistState>(value)) {
        state->set_is_restored(true);
        insert_entry(std::string(key), from_proto(*state), now);
      }
    });
  }
}

void PlaylistStateStore::exchange_state(const ExchangePlaylistState& request, Callback callback,
                                        TimePoint now) {
  const bool is_read = request.proposal.value.empty();
  // A read with `proposal.is_restored` treats the local state as restored unless a member has it.
  if (const PlaylistState state = get_state(std::string(edge_key_prefix) + request.key);
      is_read && !state.value.empty() && !state.is_restored && !request.proposal.is_restored) {
    callback(state);
    return;
  }
  const CellSpec& cell = context_.cells.get_home_cell(request.name);
  const auto exchange =
      std::make_shared<Exchange>(request, std::move(callback), get_quorum_size(cell));
  for (const NodeId member : cell.members) {
    if (!context_.peers.find_absence(member, now)) {
      exchange->members.push_back(member);
    }
  }
  if (is_read || exchange->members.size() < exchange->quorum_size) {
    replicate_state(exchange, {}, now);
  } else {
    propose_state(exchange, now);
  }
}

void PlaylistStateStore::handle_merge(const Caller& caller, const pb::MergePlaylistState& request,
                                      TimePoint now) {
  const std::string key = std::string(member_key_prefix) + request.key();
  if (request.state().version() > get_state(key).version) {
    set_state(key, from_proto(request.state()), now);
  }
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  to_proto(get_state(key), response.mutable_playlist_state());
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void PlaylistStateStore::call_member(
    const ExchangePtr& exchange, NodeId member, const PlaylistState& state,
    std::function<void(std::optional<PlaylistState>, TimePoint)> callback, TimePoint now) {
  pb::Request request;
  request.mutable_merge_playlist_state()->set_key(exchange->request.key);
  to_proto(state, request.mutable_merge_playlist_state()->mutable_state());
  context_.rpc.start_call(
      member, std::move(request), {}, {.timeout = registration_timeout},
      [exchange, callback = std::move(callback)](const Reply& reply, TimePoint time) {
        exchange->refusal_count += !reply.is_ok() && reply.boot_id != BootId{} ? 1 : 0;
        callback(reply.is_ok() ? std::optional(from_proto(reply.response.playlist_state()))
                               : std::nullopt,
                 time);
      },
      now);
}

void PlaylistStateStore::propose_state(const ExchangePtr& exchange, TimePoint now) {
  if (exchange->members.empty()) {
    try_finish_exchange(*exchange, now);
    return;
  }
  const auto handle_state = [this, exchange](const std::optional<PlaylistState>& state,
                                             TimePoint time) {
    if (state) {
      replicate_state(exchange, *state, time);
    } else {
      exchange->members.erase(exchange->members.begin());
      propose_state(exchange, time);
    }
  };
  call_member(exchange, exchange->members.front(), exchange->request.proposal, handle_state, now);
}

void PlaylistStateStore::replicate_state(const ExchangePtr& exchange, const PlaylistState& state,
                                         TimePoint now) {
  const auto handle_state = [this, exchange](std::optional<PlaylistState> member_state,
                                             TimePoint time) {
    if (member_state) {
      exchange->member_states.push_back(std::move(*member_state));
    }
    --exchange->pending_call_count;
    try_finish_exchange(*exchange, time);
  };
  exchange->pending_call_count = exchange->members.size();
  for (const NodeId member : exchange->members) {
    call_member(exchange, member, state, handle_state, now);
  }
  try_finish_exchange(*exchange, now);
}

void PlaylistStateStore::try_finish_exchange(Exchange& exchange, TimePoint now) {
  const std::vector<PlaylistState>& states = exchange.member_states;
  // Two proposals with one version are accepted if their edges reach different first members.
  const auto get_rank = [&](const PlaylistState& state) {
    return std::pair<uint64_t, size_t>(state.version, std::ranges::count(states, state));
  };
  PlaylistState state = states.empty() ? PlaylistState() : std::ranges::max(states, {}, get_rank);
  if (!exchange.callback ||
      (exchange.pending_call_count > 0 && get_rank(state).second < exchange.quorum_size)) {
    return;
  }
  if (state.value.empty()) {
    state = exchange.request.proposal;
  }
  if (states.size() + exchange.refusal_count < exchange.quorum_size) {
    // It then replaces no other state.
    state.version = 0;
  }
  const std::string key = std::string(edge_key_prefix) + exchange.request.key;
  const PlaylistState previous = get_state(key);
  // If no member has ordered two local proposals with one version, the first one stays.
  const bool replaces_equal_version = state.version > 0 && !states.empty();
  if (previous.value.empty()
          ? !state.value.empty()
          : state.version + (replaces_equal_version ? 1 : 0) > previous.version) {
    set_state(key, state, now);
  }
  PlaylistState result = get_state(key);
  result.is_restored |=
      exchange.request.proposal.is_restored && (state.version == 0 || result != state);
  std::exchange(exchange.callback, {})(result);
}

PlaylistState PlaylistStateStore::get_state(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? PlaylistState() : entry->second.state;
}

void PlaylistStateStore::set_state(const std::string& key, const PlaylistState& state,
                                   TimePoint now) {
  std::vector<KeyValueWrite> writes;
  if (const PlaylistState previous = extract_entry(key);
      previous.gap_count != state.gap_count ||
      (state.gap_count > 0 &&
       previous.version / versions_per_write != state.version / versions_per_write)) {
    pb::PlaylistState message;
    to_proto(state, &message);
    writes.push_back(
        {key, state.gap_count > 0 ? std::optional(serialize_message(message)) : std::nullopt});
  }
  while (!entries_.empty() &&
         (size_bytes_ > max_size_bytes || keys_by_expiry_.begin()->first <= now)) {
    if (const std::string expired_key = keys_by_expiry_.begin()->second;
        extract_entry(expired_key).gap_count > 0) {
      writes.push_back({expired_key, std::nullopt});
    }
  }
  insert_entry(key, state, now);
  if (!writes.empty()) {
    context_.metadata.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

void PlaylistStateStore::insert_entry(const std::string& key, const PlaylistState& state,
                                      TimePoint now) {
  const TimePoint expiry_time =
      now + (state.gap_count > 0 ? persistent_lifetime : volatile_lifetime);
  entries_[key] = {state, expiry_time};
  keys_by_expiry_.emplace(expiry_time, key);
  size_bytes_ += entry_overhead_bytes + state.value.size();
}

PlaylistState PlaylistStateStore::extract_entry(const std::string& key) {
  const auto node = entries_.extract(key);
  if (node.empty()) {
    return {};
  }
  keys_by_expiry_.erase({node.mapped().expiry_time, key});
  size_bytes_ -= entry_overhead_bytes + node.mapped().state.value.size();
  return std::move(node.mapped().state);
}

}  // namespace zephyr::storage
