#include "session/acceptance_log.h"

#include <set>

namespace zephyr {
namespace {

constexpr std::string_view acceptance_key_prefix = "session/accepted/1/";
constexpr size_t max_recipient_count = 2;
/// Bounds the work for one page or commit.
constexpr size_t max_step_session_count = 8192;
/// The running state of a session is renewed this many times in each `resume_window`.
constexpr int renewals_per_window = 16;
constexpr Duration acceptance_commit_retry_delay = 1s;

}  // namespace

AcceptanceLog::AcceptanceLog(SessionContext& context, KeyValueStore& store, TimePoint now)
    : context_(context), store_(store) {
  store.scan_prefix(acceptance_key_prefix, [&](std::string_view, ByteSpan value) {
    const auto stored = parse_message<session_proto::AcceptedSession>(value);
    if (Result<StreamName> name = StreamName::parse(stored ? stored->stream_name() : "")) {
      merge_session({std::move(*name), from_proto(stored->record())}, now);
    } else {
      ++context_.counters.invalid_entries;
    }
  });
  // An overflow during the load has erased the others.
  absl::erase_if(changed_names_, [&](const auto& name) { return sequences_.contains(name); });
  if (sessions_.size() >= context_.config.max_request_count) {
    incomplete_end_ = now + 2 * context_.config.resume_window;
  }
}

const AcceptanceLog::Session* AcceptanceLog::find_session(const StreamName& name) const {
  const auto sequence = sequences_.find(name.get_text());
  return sequence == sequences_.end() ? nullptr : &sessions_.at(sequence->second);
}

void AcceptanceLog::record_lease(const StreamName& name, const Epoch& epoch, TimePoint now) {
  merge_session({name,
                 {epoch, StreamState::live, context_.view.get_local_node()},
                 now + context_.config.resume_window},
                now);
}

void AcceptanceLog::record_closure(const StreamName& name, const Epoch& epoch, TimePoint now) {
  if (const Session* session = find_session(name); session && session->record.epoch == epoch) {
    merge_session({name, {epoch, StreamState::ended, session->record.ingest_node}}, now);
  }
}

void AcceptanceLog::merge_session(Session session, TimePoint now) {
  const Duration window = context_.config.resume_window;
  const Session* previous = find_session(session.name);
  if (previous != nullptr &&
      (session.record < previous->record ||
       (session.record == previous->record &&
        session.running_end < previous->running_end + window / renewals_per_window))) {
    return;
  }
  const std::string name = session.name.get_text();
  if (previous == nullptr || previous->record.epoch != session.record.epoch) {
    changed_names_.insert(name);
  }
  if (previous != nullptr) {
    sessions_.erase(sequences_.at(name));
  } else if (sessions_.size() >= context_.config.max_request_count) {
    ++context_.counters.overflows;
    incomplete_end_ = sessions_.begin()->second.expiry;
    erase_oldest_session();
  }
  session.expiry = now + 2 * window;
  own_end_sequence_ = session.is_copy ? own_end_sequence_ : next_sequence_ + 1;
  sequences_[name] = next_sequence_;
  sessions_.emplace(next_sequence_++, std::move(session));
}

void AcceptanceLog::erase_oldest_session() {
  const std::string& name = sessions_.begin()->second.name.get_text();
  changed_names_.insert(name);
  sequences_.erase(name);
  sessions_.erase(sessions_.begin());
}

void AcceptanceLog::write_page(uint64_t first_sequence,
                               const std::function<bool(const Session&)>& is_selected,
                               session_proto::AcceptancePage& page, TimePoint now) const {
  auto item = sessions_.lower_bound(first_sequence);
  for (size_t count = 0, size = 0; item != sessions_.end() && count < max_step_session_count &&
                                   size < context_.config.max_page_bytes;
       ++count, ++item) {
    if (const Session& session = item->second; is_selected(session)) {
      session_proto::AcceptedSession& output = *page.add_sessions();
      output.set_stream_name(session.name.get_text());
      to_proto(session.record, output.mutable_record());
      output.set_running_us((std::max(session.running_end, now) - now).count());
      size += output.ByteSizeLong();
    }
  }
  page.set_is_last_page(item == sessions_.end());
  page.mutable_next()->set_boot_id(std::to_underlying(context_.boot_id));
  page.mutable_next()->set_sequence(page.is_last_page() ? next_sequence_ : item->first);
  page.set_is_incomplete(now < incomplete_end_);
}

void AcceptanceLog::handle_message(NodeId source, const CellSpec& cell,
                                   const session_proto::Message& message, TimePoint now) {
  const auto read_position = [&](const session_proto::AcceptancePosition& position) {
    return BootId{position.boot_id()} == context_.boot_id ? position.sequence() : 0;
  };
  session_proto::Message reply;
  if (message.has_acceptance_request()) {
    *reply.mutable_acceptance_page()->mutable_request() = message.acceptance_request();
    write_page(
        read_position(message.acceptance_request().first()),
        [&](const Session& session) {
          return context_.cell_map.get_home_cell(session.name).region == cell.region;
        },
        *reply.mutable_acceptance_page(), now);
  } else if (message.has_acceptance_copy()) {
    for (const session_proto::AcceptedSession& input : message.acceptance_copy().sessions()) {
      if (Result<StreamName> name = StreamName::parse(input.stream_name())) {
        const Duration running =
            std::min(Duration(input.running_us()), context_.config.resume_window);
        merge_session({.name = std::move(*name),
                       .record = from_proto(input.record()),
                       .running_end = running > 0s ? now + running : TimePoint::min(),
                       .is_copy = true},
                      now);
      }
    }
    *reply.mutable_acceptance_receipt() = message.acceptance_copy().next();
  } else {
    const auto recipient = std::ranges::find(recipients_, source, &Recipient::node);
    const uint64_t sequence = read_position(message.acceptance_receipt());
    if (recipient != recipients_.end() && sequence > recipient->next_sequence) {
      recipient->next_sequence = sequence;
      recipient->next_send_time = now;
    }
    return;
  }
  context_.send_message(source, cell, reply, now);
}

void AcceptanceLog::select_recipients() {
  const NodeId local_node = context_.view.get_local_node();
  std::set<NodeId> members;
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    if (is_cell_member(cell, local_node)) {
      members.insert(cell.members.begin(), cell.members.end());
    }
  }
  const std::vector<Recipient> previous = std::exchange(recipients_, {});
  if (members.empty()) {
    return;
  }
  std::vector<NodeId> nodes = context_.view.get_topology().list_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return node == local_node || !context_.view.find_node_status(node) ||
           !context_.view.supports_protocol_version(node, ProtocolVersion::release_0_4);
  });
  // First those that share the fewest causes of failure with the local cells.
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    return std::tuple(members.contains(node), std::ranges::count(members, node.site, &NodeId::site),
                      node.index, node.site);
  });
  nodes.resize(std::min(nodes.size(), max_recipient_count));
  for (const NodeId node : nodes) {
    const BootId boot_id = context_.view.find_node_status(node).value().boot_id;
    const auto known = std::ranges::find(previous, node, &Recipient::node);
    recipients_.push_back(
        known != previous.end() && known->boot_id == boot_id ? *known : Recipient{node, boot_id});
  }
}

void AcceptanceLog::send_copies(TimePoint now) {
  for (Recipient& recipient : recipients_) {
    if (recipient.next_sequence >= own_end_sequence_ || recipient.next_send_time > now) {
      continue;
    }
    const Duration delay = context_.view.find_path_delay(recipient.node.site).value_or(0ms);
    recipient.next_send_time = now + 2 * delay + context_.config.heartbeat_interval;
    session_proto::Message message;
    write_page(
        recipient.next_sequence, [](const Session& session) { return !session.is_copy; },
        *message.mutable_acceptance_copy(), now);
    context_.send_message(recipient.node, context_.cell_map.get_cells().front(), message, now);
  }
}

void AcceptanceLog::commit_changes(TimePoint now) {
  std::vector<KeyValueWrite> writes;
  std::vector<std::string> names;
  while (!changed_names_.empty() && writes.size() < max_step_session_count) {
    const std::string& name =
        names.emplace_back(changed_names_.extract(changed_names_.begin()).value());
    writes.push_back({fmt::format("{}{}", acceptance_key_prefix, name), std::nullopt});
    if (const auto sequence = sequences_.find(name); sequence != sequences_.end()) {
      session_proto::AcceptedSession stored;
      stored.set_stream_name(name);
      to_proto(sessions_.at(sequence->second).record, stored.mutable_record());
      writes.back().value = serialize_message(stored);
    }
  }
  next_commit_ = never;
  store_.commit_writes(std::move(writes), [this, names = std::move(names), now](
                                              const Result<void>& result, TimePoint end_time) {
    next_commit_ = now + context_.config.heartbeat_interval;
    if (!result) {
      changed_names_.insert(names.begin(), names.end());
      next_commit_ = end_time + acceptance_commit_retry_delay;
    }
  });
}

void AcceptanceLog::advance_time(TimePoint now) {
  for (size_t count = 0; count < max_step_session_count && !sessions_.empty() &&
                         sessions_.begin()->second.expiry <= now;
       ++count) {
    erase_oldest_session();
  }
  if (own_end_sequence_ > 0 && std::exchange(has_network_change_, false)) {
    select_recipients();
  }
  send_copies(now);
  if (!changed_names_.empty() && next_commit_ <= now) {
    commit_changes(now);
  }
}

TimePoint AcceptanceLog::get_next_wakeup() const {
  if (own_end_sequence_ > 0 && has_network_change_) {
    return immediately;
  }
  TimePoint wakeup = std::min(sessions_.empty() ? never : sessions_.begin()->second.expiry,
                              changed_names_.empty() ? never : next_commit_);
  for (const Recipient& recipient : recipients_) {
    if (recipient.next_sequence < own_end_sequence_) {
      wakeup = std::min(wakeup, recipient.next_send_time);
    }
  }
  return wakeup;
}

}  // namespace zephyr
