#include "storage/events/event_replica.h"

#include <absl/container/btree_set.h>

#include "storage/catalog/declared_loss.h"

namespace zephyr::storage {
namespace {

/// Without facts, a round only copies what this member has missed, and the webhook's position.
constexpr Duration idle_round_interval = 2s;
/// Such rounds follow a change for this long: until each member has the others' positions.
constexpr Duration activity_hold_time = 5s;
/// After its recovery, a member logs facts only with every peer's answer for this long. A voter of
/// release 0.3.1 keeps no fact, so at the end of an upgrade one peer alone can have earlier ones.
constexpr Duration all_peer_wait_time = 1s;
/// Between the rounds that find only facts which need the other member's answer.
constexpr Duration peer_wait_interval = 250ms;
constexpr Duration max_round_interval = 5min;
/// Facts that arrive within this time share a round.
constexpr Duration fact_batch_delay = 20ms;
/// With names of the maximum length, they fit in one message beside a page.
constexpr size_t max_round_fact_count = 600;
/// Requested together from a member whose log is far ahead.
constexpr size_t prefetched_page_count = 6;

void copy_page(EventLog& log, const event_pb::Page& page, const HolderSet& members) {
  if (page.has_expired_events() && log.get_head().last_sequence() == 0) {
    log.get_head().set_lacks_expired_events(true);
  }
  copy_events(log, page);
  bound_skipped_position(log, page);
  log.get_head().set_is_imported(page.is_imported() || log.get_head().is_imported());
  EventPositions& positions = *log.get_head().mutable_peer_positions();
  positions.erase(std::remove_if(positions.begin(), positions.end(),
                                 [&](const event_pb::Position& position) {
                                   return !members.contains(unpack_node_id(position.node()));
                                 }),
                  positions.end());
  const auto position =
      std::ranges::find(positions, page.position().node(), &event_pb::Position::node);
  *(position == positions.end() ? positions.Add() : &*position) = page.position();
}

/// `page` starts where `log` has stopped copying that run of its sender's log.
bool is_next_page(EventLog& log, const event_pb::Page& page) {
  const event_pb::Position* position =
      find_position(log.get_head().peer_positions(), unpack_node_id(page.position().node()));
  return !page.events().empty() && position != nullptr &&
         position->run_id() == page.position().run_id() &&
         position->sequence() + static_cast<uint64_t>(page.events_size()) ==
             page.position().sequence();
}

/// Returns false unless both facts are acceptances of one broadcast. `fact` then implies the events
/// of both.
bool try_absorb_earlier_session(event_pb::Event& fact, const event_pb::Event& earlier) {
  if (fact.type() != event_pb::BROADCAST_STARTED || earlier.type() != event_pb::BROADCAST_STARTED ||
      fact.stream() != earlier.stream() ||
      fact.epoch().generation() != earlier.epoch().generation() ||
      fact.epoch().start_nonce() != earlier.epoch().start_nonce()) {
    return false;
  }
  fact.set_time_us(earlier.time_us());
  fact.set_is_presumed(fact.is_presumed() && earlier.is_presumed());
  fact.set_is_adopted(fact.is_adopted() || earlier.is_adopted());
  for (const uint32_t node : earlier.ingest_nodes()) {
    if (std::ranges::count(fact.ingest_nodes(), node) == 0) {
      fact.add_ingest_nodes(node);
    }
  }
  return true;
}

std::string format_copied_start_key(const event_pb::Event& fact) {
  return fmt::format("{}/{}", fact.stream(), fact.epoch().SerializeAsString());
}

std::vector<event_pb::Event> read_copied_starts(EventLog& log) {
  std::vector<event_pb::Event> facts;
  log.scan_values<event_pb::Event>(EventLog::Table::copied_starts, "",
                                   [&](std::string_view, event_pb::Event& fact) {
                                     facts.push_back(std::move(fact));
                                     return true;
                                   });
  return facts;
}

void erase_copied_start(EventLog& log, const event_pb::Event& fact) {
  if (const std::string key = format_copied_start_key(fact);
      log.find_value<event_pb::Event>(EventLog::Table::copied_starts, key)) {
    log.erase_value(EventLog::Table::copied_starts, key);
  }
}

}  // namespace

EventReplica::EventReplica(StorageContext& context, EventTable table, TimePoint now)
    : context_(context),
      table_(std::move(table)),
      webhooks_(context, table_, /*erases_delivered_events=*/false),
      import_(context, table_,
              [this](TimePoint time) {
                activity_time_ = time;
                schedule_tick(time);
              }),
      activity_time_(now),
      round_time_(now) {
  webhooks_.set_enabled(false);
  table_.start_transaction(
      &read_copied_starts,
      [this](std::optional<std::vector<event_pb::Event>> facts, TimePoint time) {
        for (const event_pb::Event& fact :
             std::move(facts).value_or(std::vector<event_pb::Event>())) {
          add_fact(fact, time);
        }
      },
      now);
  schedule_tick(now);
}

HolderSet EventReplica::get_members() const {
  const auto& shards = context_.catalog.get_shard_map().get_event_members();
  const auto shard = shards.find(table_.get_name());
  return shard != shards.end() && shard->second.contains(context_.view.get_local_node())
             ? shard->second
             : HolderSet();
}

bool EventReplica::is_recovered() const {
  return is_recovered_ && run_id_ == table_.get_run_id() && !get_members().empty();
}

bool EventReplica::is_catching_up() const {
  return !is_recovered() && std::ranges::any_of(get_members(), [&](NodeId node) {
    const auto peer = peers_.find(node);
    return node != context_.view.get_local_node() &&
           context_.view.supports_protocol_version(node, ProtocolVersion::release_0_4) &&
           (peer == peers_.end() || peer->second.completed_round == 0 ||
            run_id_ != table_.get_run_id());
  });
}

void EventReplica::set_webhook(std::optional<WebhookTarget> target, TimePoint now) {
  webhooks_.set_target(std::move(target), now);
  activity_time_ = now;
  schedule_tick(now);
}

void EventReplica::add_fact(const event_pb::Event& fact, TimePoint now) {
  const auto [added, is_new] = facts_.try_emplace(get_fact_key(fact), fact);
  // Without tickets, only failovers can add more facts than there are running broadcasts.
  if (is_new && added != facts_.begin() &&
      facts_.size() > 2 * context_.config.max_event_backlog_count &&
      try_absorb_earlier_session(added->second, std::prev(added)->second)) {
    facts_.erase(std::prev(added));
    ++overflow_count_;
  }
  activity_time_ = now;
  if (phase_ == Phase::idle) {
    schedule_tick(now + fact_batch_delay);
  }
}

void EventReplica::handle_network_change(TimePoint now) {
  recovers_from_majority_ = !is_recovered() && (recovers_from_majority_ ||
                                                is_loss_declared(context_, table_.get_name()) ||
                                                is_cell_starting(context_, table_.get_name()));
  std::vector<BootId> boot_ids;
  for (const NodeId node : get_members()) {
    boot_ids.push_back(context_.view.find_node_status(node).value_or(NodeStatus{}).boot_id);
  }
  if (std::exchange(boot_ids_, boot_ids) != boot_ids) {
    activity_time_ = now;
    schedule_tick(now);
  }
}

bool EventReplica::needs_round(TimePoint now) const {
  return !is_recovered_ || phase_ != Phase::idle || !facts_.empty() ||
         webhooks_.get_backlog_count() > 0 || now - activity_time_ < activity_hold_time ||
         now - round_time_ >= max_round_interval;
}

void EventReplica::schedule_tick(TimePoint time) {
  if (time < timer_.first) {
    context_.timers.cancel_timer(timer_);
    timer_ =
        context_.timers.schedule_timer(time, std::bind_front(&EventReplica::handle_tick, this));
  }
}

void EventReplica::handle_tick(TimePoint now) {
  timer_.first = never;
  const HolderSet members = get_members();
  if (std::exchange(run_id_, table_.get_run_id()) != table_.get_run_id() || members.empty()) {
    is_recovered_ = false;
    webhooks_.set_enabled(false);
    for (auto& [node, peer] : peers_) {
      peer.completed_round = 0;
      peer.next_open_stream = "";
    }
  }
  for (const auto& [node, peer] : peers_) {
    if (!members.contains(node)) {
      webhooks_.set_peer_status(node, {});
    }
  }
  if (members.empty()) {
    facts_.clear();
    return;
  }
  schedule_tick(now + idle_round_interval);
  if (is_recovered_) {
    import_.advance_import(!facts_.empty(), now);
  }
  if (!needs_round(now)) {
    return;
  }
  round_time_ = now;
  // A member that is catching up asks every peer again, since that may have recovered.
  if (phase_ == Phase::idle || (phase_ == Phase::pulling && round_facts_.empty())) {
    start_round();
  }
  for (const NodeId node : members) {
    start_pull(node, now);
  }
  try_finish_round(now);
}

void EventReplica::start_round() {
  ++round_;
  phase_ = Phase::pulling;
  const bool may_log = is_recovered_ && import_.is_complete();
  auto fact = facts_.lower_bound({last_stream_ + '\0', {}, {}});
  for (fact = fact == facts_.end() ? facts_.begin() : fact;
       may_log && fact != facts_.end() && round_facts_.size() < max_round_fact_count; ++fact) {
    round_facts_.insert(*fact);
    last_stream_ = fact->second.stream();
  }
  if (fact == facts_.end()) {
    last_stream_.clear();
  }
  if (const auto own_fact = std::ranges::find_if(
          round_facts_, [](const auto& item) { return !item.second.is_adopted(); });
      own_fact != round_facts_.end()) {
    for (auto& [node, peer] : peers_) {
      peer.unsent_fact = own_fact->second;
    }
  }
}

void EventReplica::start_pull(NodeId node, TimePoint now) {
  if (node == context_.view.get_local_node() || !get_members().contains(node)) {
    return;
  }
  Peer& peer = peers_[node];
  if (!context_.view.find_node_status(node)) {
    webhooks_.set_peer_status(node, {});
    return;
  }
  if ((peer.completed_round == round_ && peer.is_recovered) ||
      std::exchange(peer.is_pulling, true)) {
    return;
  }
  table_.start_transaction(
      [node](EventLog& log) {
        const event_pb::Position* position = find_position(log.get_head().peer_positions(), node);
        return position == nullptr ? event_pb::Position() : *position;
      },
      [this, node](const std::optional<event_pb::Position>& position, TimePoint time) {
        if (position) {
          send_pull(node, *position, time);
        } else {
          peers_.at(node).is_pulling = false;
        }
      },
      now);
}

void EventReplica::send_pull(NodeId node, const event_pb::Position& position, TimePoint now) {
  pb::Request request;
  event_pb::Request& pull = *request.mutable_events();
  pull.set_region(table_.get_name());
  *pull.mutable_position() = position;
  pull.set_limit(EventLog::max_page_event_count);
  pull.set_is_from_member(true);
  if (const std::optional<std::string>& stream = peers_.at(node).next_open_stream) {
    pull.set_first_open_stream(*stream);
  }
  for (const auto& [key, fact] : round_facts_) {
    *pull.add_facts() = fact;
  }
  const auto unsent_fact = std::exchange(peers_.at(node).unsent_fact, std::nullopt);
  if (unsent_fact && !round_facts_.contains(get_fact_key(*unsent_fact))) {
    *pull.add_facts() = *unsent_fact;
  }
  const auto handle_reply = [this, node, unsent_fact, round = round_, run_id = table_.get_run_id()](
                                const Reply& reply, TimePoint time) {
    if (!reply.is_ok() && !peers_.at(node).unsent_fact) {
      peers_.at(node).unsent_fact = unsent_fact;
    }
    if (!reply.is_ok() || !reply.response.events().page().events().empty()) {
      activity_time_ = time;
    }
    // After a loss of the database, the page does not continue the log.
    handle_pull_reply(node, round, run_id == table_.get_run_id() ? reply : Reply(), time);
  };
  context_.rpc.start_call(node, std::move(request), {}, {}, handle_reply, now);
}

void EventReplica::handle_pull_reply(NodeId node, uint64_t round, const Reply& reply,
                                     TimePoint now) {
  const auto response = std::make_shared<const event_pb::Response>(reply.response.events());
  webhooks_.set_peer_status(node, response->webhook());
  if (!reply.is_ok() || response->page().position().node() != pack_node_id(node)) {
    peers_.at(node).is_pulling = false;
    webhooks_.deliver_events(now);
    return;
  }
  const auto continue_pull = [this, node, round, response](std::optional<bool> result,
                                                           TimePoint time) {
    Peer& peer = peers_.at(node);
    peer.is_pulling = false;
    if (!result) {
      return;
    }
    const event_pb::Page& page = response->page();
    if (page.has_next_open_stream()) {
      peer.next_open_stream = page.next_open_stream();
    } else if (page.is_last()) {
      peer.next_open_stream.reset();
    }
    const bool is_complete = page.is_last() && !peer.next_open_stream;
    if (is_complete) {
      peer.completed_round = round;
      peer.is_recovered = response->is_recovered();
    }
    for (const event_pb::Event& fact : response->facts()) {
      if (round == round_ && phase_ == Phase::pulling && is_valid_shard_event(fact)) {
        earlier_facts_.try_emplace(get_fact_key(fact), fact);
      }
    }
    if (!page.is_last() && !is_recovered_) {
      prefetch_pages(node, page, time);
    } else if (peer.completed_round != round_ || !is_complete) {
      start_pull(node, time);
    }
    try_finish_round(time);
    webhooks_.deliver_events(time);
  };
  table_.start_transaction(
      [response, members = get_members()](EventLog& log) {
        copy_page(log, response->page(), members);
        return true;
      },
      continue_pull, now);
}

void EventReplica::prefetch_pages(NodeId node, const event_pb::Page& previous, TimePoint now) {
  struct Prefetch {
    std::array<event_pb::Page, prefetched_page_count> pages;
    size_t pending_count = prefetched_page_count;
  };
  const auto prefetch = std::make_shared<Prefetch>();
  const auto copy_pages = [this, node, prefetch, run_id = table_.get_run_id()](TimePoint time) {
    for (size_t index = 0; index < prefetched_page_count; ++index) {
      const bool is_same_run = run_id == table_.get_run_id();
      table_.start_transaction(
          [prefetch, index, is_same_run, members = get_members()](EventLog& log) {
            const event_pb::Page& page = prefetch->pages.at(index);
            if (is_same_run && is_next_page(log, page)) {
              copy_page(log, page, members);
            }
            return true;
          },
          [this, node, index](std::optional<bool>, TimePoint end_time) {
            if (index + 1 == prefetched_page_count) {
              peers_.at(node).is_pulling = false;
              start_pull(node, end_time);
            }
          },
          time);
    }
  };
  // A page that the byte limit shortens makes the later ones useless.
  const auto previous_count = static_cast<size_t>(previous.events_size());
  const size_t limit =
      previous_count == EventLog::max_page_event_count ? previous_count : previous_count * 7 / 8;
  peers_.at(node).is_pulling = true;
  for (size_t index = 0; index < prefetched_page_count; ++index) {
    pb::Request request;
    event_pb::Request& pull = *request.mutable_events();
    pull.set_region(table_.get_name());
    *pull.mutable_position() = previous.position();
    pull.mutable_position()->set_sequence(previous.position().sequence() + index * limit);
    pull.set_limit(static_cast<uint32_t>(limit));
    pull.set_is_from_member(true);
    const auto handle_reply = [prefetch, index, copy_pages](const Reply& reply, TimePoint time) {
      prefetch->pages.at(index) = reply.response.events().page();
      if (--prefetch->pending_count == 0) {
        copy_pages(time);
      }
    };
    context_.rpc.start_call(node, std::move(request), {}, {}, handle_reply, now);
  }
}

void EventReplica::try_finish_round(TimePoint now) {
  const HolderSet members = get_members();
  if (phase_ != Phase::pulling || members.empty() || run_id_ != table_.get_run_id()) {
    return;
  }
  size_t answer_count = 0;
  size_t vote_count = is_recovered_ ? 1 : 0;
  for (const auto& [node, peer] : peers_) {
    if (members.contains(node) && peer.completed_round == round_) {
      ++answer_count;
      vote_count += peer.is_recovered ? 1 : 0;
    }
  }
  if (vote_count < get_read_quorum_size(members.size()) && answer_count + 1 < members.size() &&
      !(recovers_from_majority_ && has_surviving_majority(context_, members, answer_count))) {
    return;
  }
  // One of two members is a quorum, but an adopted fact can follow events that only the other has.
  const auto is_adopted = [](const auto& fact) { return fact.second.is_adopted(); };
  const bool lacks_peer = answer_count == 0 && members.size() > 1;
  if (lacks_peer && std::ranges::any_of(round_facts_, is_adopted)) {
    if (std::ranges::all_of(members, [&](NodeId node) {
          return context_.view.find_node_status(node).has_value();
        })) {
      return;
    }
    absl::erase_if(round_facts_, is_adopted);
  }
  if (!round_facts_.empty() && answer_count + 1 < members.size() && now < all_peer_deadline_) {
    schedule_tick(all_peer_deadline_);
    return;
  }
  recovers_from_majority_ = false;
  if (!std::exchange(is_recovered_, true)) {
    all_peer_deadline_ = now + all_peer_wait_time;
    import_.advance_import(!facts_.empty(), now);
  }
  webhooks_.set_enabled(true);
  phase_ = Phase::logging;
  const bool awaits_peer =
      lacks_peer && round_facts_.empty() && std::ranges::any_of(facts_, is_adopted);
  const auto finish_round = [this, awaits_peer](std::optional<bool> result, TimePoint time) {
    phase_ = Phase::idle;
    for (const auto& [key, fact] : std::exchange(round_facts_, {})) {
      if (result) {
        facts_.erase(key);
      }
    }
    if (result && !facts_.empty() && import_.is_complete()) {
      schedule_tick(awaits_peer ? time + peer_wait_interval : time);
    }
    webhooks_.deliver_events(time);
  };
  if (round_facts_.empty()) {
    finish_round(true, now);
    return;
  }
  context_.uptime.ensure_checkpoint(now);
  Facts facts = std::exchange(earlier_facts_, {});
  facts.insert(round_facts_.begin(), round_facts_.end());
  table_.start_transaction(
      [facts = std::move(facts)](EventLog& log) {
        for (const auto& [key, fact] : facts) {
          apply_fact(log, fact);
          if (fact.type() == event_pb::BROADCAST_STARTED) {
            erase_copied_start(log, fact);
          }
        }
        return true;
      },
      finish_round, now);
}

bool EventReplica::has_released_names(const std::string& region, const std::string& prefix) const {
  const auto fact = facts_.lower_bound({prefix, {}, {}});
  return context_.catalog.get_shard_map().get_event_members().contains(region) &&
         (fact == facts_.end() || !fact->second.stream().starts_with(prefix));
}

void EventReplica::store_copied_start(const Caller& caller, event_pb::Event fact, TimePoint now) {
  fact.set_is_adopted(true);
  table_.start_transaction(
      [fact](EventLog& log) {
        log.write_value(EventLog::Table::copied_starts, format_copied_start_key(fact), fact);
        return true;
      },
      [this, caller, fact](std::optional<bool> result, TimePoint time) {
        // A round may have logged the fact before this write, which only a later round erases.
        add_fact(fact, time);
        context_.rpc.send_status(caller, result ? pb::STATUS_OK : pb::STATUS_UNAVAILABLE, time);
      },
      now, SyncMode::await);
}

const event_pb::Event* EventReplica::find_withheld_fact() const {
  const HolderSet members = get_members();
  if (members.size() != 2 || std::ranges::all_of(members, [&](NodeId node) {
        return context_.view.find_node_status(node).has_value();
      })) {
    return nullptr;
  }
  const auto fact =
      std::ranges::find_if(facts_, [](const auto& item) { return item.second.is_adopted(); });
  return fact == facts_.end() ? nullptr : &fact->second;
}

void EventReplica::handle_request(const Caller& caller, const event_pb::Request& request,
                                  TimePoint now) {
  const std::string& importing_region = request.importing_region();
  const std::string prefix = importing_region.empty() ? "" : importing_region + '.';
  if ((request.is_from_member() ? get_members().empty() : !is_recovered()) ||
      (!prefix.empty() && !has_released_names(importing_region, prefix))) {
    context_.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
    return;
  }
  pb::Response response;
  event_pb::Response& result = *response.mutable_events();
  result.set_is_recovered(is_recovered());
  *result.mutable_webhook() = webhooks_.get_status();
  absl::btree_set<FactKey> known_keys;
  for (event_pb::Event fact : request.facts()) {
    const FactKey key = get_fact_key(fact);
    for (auto other = facts_.lower_bound({fact.stream(), {}, {}});
         other != facts_.end() && other->first < key &&
         std::cmp_less(result.facts_size(), max_round_fact_count);
         ++other) {
      if (known_keys.insert(other->first).second) {
        *result.add_facts() = other->second;
      }
    }
    known_keys.insert(key);
    if (!fact.is_adopted() && is_valid_shard_event(fact)) {
      fact.set_is_adopted(true);
      add_fact(fact, now);
    }
  }
  // `EventService::copy_start` reads nothing.
  if (request.limit() == 0 && request.facts_size() == 1 && is_valid_shard_event(request.facts(0))) {
    store_copied_start(caller, request.facts(0), now);
    return;
  }
  if (const event_pb::Event* fact = request.is_from_member() ? nullptr : find_withheld_fact()) {
    *result.add_facts() = *fact;
  }
  const auto read_log = [position = request.position(), limit = request.limit(), prefix,
                         requires_position = request.requires_position(),
                         first_open_stream = request.has_first_open_stream()
                                                 ? std::optional(request.first_open_stream())
                                                 : std::nullopt](EventLog& log) {
    const std::optional<uint64_t> sequence = log.resolve_position(position);
    if (!sequence && requires_position) {
      return event_pb::Page();
    }
    event_pb::Page page = prefix.empty() ? log.read_page(sequence.value_or(0), limit)
                                         : read_moved_events(log, sequence.value_or(0), prefix);
    if (first_open_stream && page.is_last()) {
      read_trimmed_openings(log, *first_open_stream, page);
    }
    return page;
  };
  auto send_page = [this, caller, response = std::move(response)](
                       std::optional<event_pb::Page> page, TimePoint time) mutable {
    if (page && page->has_position()) {
      response.set_status(pb::STATUS_OK);
      *response.mutable_events()->mutable_page() = std::move(*page);
    }
    context_.rpc.send_response(caller, std::move(response), {}, time);
  };
  // A start that a reader has seen must not be lost in a crash, or it would have no end.
  table_.start_transaction(read_log, std::move(send_page), now, SyncMode::await);
}

}  // namespace zephyr::storage
