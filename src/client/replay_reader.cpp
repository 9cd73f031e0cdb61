#include "client/replay_reader.h"

namespace zephyr {
namespace {

std::unexpected<Error> make_missing_error() {
  return make_error("no reachable store has a copy of the segment");
}

}  // namespace

ReplayReader::ReplayReader(Client& client, StreamName name, EdgeList edges,
                           ReplayListener& listener, ReplayConfig config)
    : client_(client),
      name_(std::move(name)),
      listener_(listener),
      config_(std::move(config)),
      selector_(client, std::move(edges), std::bind_front(&ReplayReader::send_request, this)),
      request_timer_(client, std::bind_front(&ReplayReader::check_progress, this)) {}

void ReplayReader::start_replay(TimePoint now) {
  selector_.connect_best_edge(now);
}

void ReplayReader::send_request(const std::string& address, TimePoint now) {
  channel_.emplace(client_, address, static_cast<ChannelListener&>(*this), now,
                   ConnectionUse::replay);
  request_timer_.set_expiry(now + config_.request_timeout);
  tried_addresses_.insert(address);
  proto::native::ClientMessage message;
  if (segments_ && relisting_ != Relisting::requested) {
    message.mutable_fetch_segment()->set_stream(name_.get_text());
    message.mutable_fetch_segment()->set_token(config_.token);
    message.mutable_fetch_segment()->set_allows_partial(config_.allows_partial);
    to_proto((*segments_)[next_index_].id, message.mutable_fetch_segment()->mutable_key());
  } else {
    message.mutable_list_segments()->set_stream(name_.get_text());
    message.mutable_list_segments()->set_token(config_.token);
    message.mutable_list_segments()->set_allows_partial(config_.allows_partial);
  }
  channel_->send_control(message);
}

void ReplayReader::handle_control(const proto::native::EdgeMessage& message, TimePoint now) {
  if (is_rejection(message) && !partial_list_) {
    close_request();
    listener_.handle_finish(
        make_error("replay of {} was rejected: {}", name_.get_text(), message.closed().detail()));
  } else if (message.has_closed()) {
    if (segments_ && relisting_ == Relisting::unneeded) {
      relisting_ = Relisting::due;
    }
    handle_edge_failure({message.closed().detail()}, now);
  } else if (message.has_segment_list() && relisting_ == Relisting::requested) {
    handle_relisting(message.segment_list(), now);
  } else if (message.has_segment_list() && !segments_) {
    handle_listing(message.segment_list(), now);
  }
}

void ReplayReader::handle_listing(const proto::native::SegmentList& list, TimePoint now) {
  if (!list.is_partial()) {
    start_fetching(list, now);
    return;
  }
  if (config_.allows_partial &&
      (!partial_list_ || list.entries_size() > partial_list_->entries_size())) {
    partial_list_ = list;
  }
  handle_edge_failure(
      {"the edge cannot prove the segment list complete; retry later, or accept a partial replay"},
      now);
}

void ReplayReader::start_fetching(const proto::native::SegmentList& list, TimePoint now) {
  if (!list.grant().empty()) {
    config_.token = list.grant();
  }
  if (list.is_partial()) {
    listener_.handle_partial_listing();
  }
  segments_.emplace();
  for (const auto& entry : list.entries()) {
    segments_->push_back({from_proto(name_.get_id(), entry.key()), Duration(entry.duration_us()),
                          entry.size_bytes()});
    is_missing_.push_back(entry.is_missing());
  }
  partial_list_.reset();
  start_next_request(now);
}

void ReplayReader::handle_relisting(const proto::native::SegmentList& list, TimePoint now) {
  const auto get_id = [this](const proto::native::SegmentList::Entry& entry) {
    return from_proto(name_.get_id(), entry.key());
  };
  const size_t first_index = next_index_;
  for (; next_index_ < segments_->size(); ++next_index_) {
    const SegmentInfo& info = (*segments_)[next_index_];
    const auto entry = std::ranges::lower_bound(list.entries(), info.id, {}, get_id);
    if (entry == list.entries().end() || get_id(*entry) != info.id) {
      if (list.is_partial()) {
        break;
      }
      listener_.handle_segment(info, make_error("the segment has expired or has been lost"));
    } else if (entry->is_missing()) {
      listener_.handle_segment(info, make_missing_error());
    } else {
      break;
    }
  }
  if (next_index_ == first_index) {
    handle_edge_failure(fetch_error_, now);
  } else {
    start_next_request(now);
  }
}

Result<void> ReplayReader::handle_data(const NativeMessage& message, TimePoint now) {
  if (message.type != NativeMessageType::segment || !segments_) {
    return ChannelListener::handle_data(message, now);
  }
  const Result<std::optional<uint32_t>> index = assemble_segment(received_, message.body);
  if (!index) {
    return std::unexpected(index.error());
  }
  if (!index->has_value()) {
    return {};
  }
  const SegmentInfo& info = (*segments_)[next_index_];
  const Result<SegmentHeader> header = verify_segment(received_);
  if (!header) {
    handle_edge_failure(header.error(), now);
  } else if (header->id != info.id) {
    handle_edge_failure({fmt::format("received segment {} instead of {}",
                                     format_segment_id(header->id), format_segment_id(info.id))},
                        now);
  } else if (received_.size() < info.size_bytes) {
    // The store of the listed segment is down, and another one has its incomplete version.
    handle_edge_failure({fmt::format("received {} of the {} bytes of segment {}", received_.size(),
                                     info.size_bytes, format_segment_id(info.id))},
                        now);
  } else {
    listener_.handle_segment(info, SharedBytes(std::move(received_)));
    ++next_index_;
    start_next_request(now);
  }
  return {};
}

void ReplayReader::check_progress(TimePoint now) {
  const TimePoint deadline =
      channel_->get_connection().get_last_transfer_time() + config_.request_timeout;
  if (now < deadline) {
    request_timer_.set_expiry(deadline);
  } else {
    handle_edge_failure(
        {fmt::format("no answer within {:.0f} s", to_seconds(config_.request_timeout))}, now);
  }
}

void ReplayReader::handle_edge_unavailable(const std::string& alternate_address, TimePoint now) {
  selector_.add_alternate_edge(alternate_address);
  if (has_untried_edge(now)) {
    handle_edge_failure({"the edge is isolated or draining"}, now);
  }
}

bool ReplayReader::has_untried_edge(TimePoint now) const {
  return std::ranges::any_of(*selector_.get_edges(), [&](const std::string& address) {
    return !tried_addresses_.contains(address) && client_.is_edge_healthy(address, now);
  });
}

void ReplayReader::handle_edge_failure(const Error& error, TimePoint now) {
  close_request();
  if (partial_list_ && !has_untried_edge(now)) {
    start_fetching(*partial_list_, now);
    return;
  }
  first_failure_time_ = first_failure_time_.value_or(now);
  if (relisting_ == Relisting::requested) {
    relisting_ = Relisting::finished;
  } else {
    fetch_error_ = error;
  }
  if (relisting_ == Relisting::due && !has_untried_edge(now)) {
    relisting_ = Relisting::requested;
    selector_.connect_best_edge(now);
  } else if (now - *first_failure_time_ < config_.retry_period || has_untried_edge(now)) {
    selector_.connect_next_edge(now);
  } else if (segments_) {
    listener_.handle_segment((*segments_)[next_index_++], std::unexpected(fetch_error_));
    start_next_request(now);
  } else {
    listener_.handle_finish(
        make_error("cannot list the segments of {}: {}", name_.get_text(), error.message));
  }
}

void ReplayReader::start_next_request(TimePoint now) {
  close_request();
  first_failure_time_.reset();
  relisting_ = Relisting::unneeded;
  tried_addresses_.clear();
  selector_.record_success();
  for (; next_index_ < segments_->size() && is_missing_[next_index_]; ++next_index_) {
    listener_.handle_segment((*segments_)[next_index_], make_missing_error());
  }
  if (next_index_ < segments_->size()) {
    selector_.connect_best_edge(now);
  } else {
    listener_.handle_finish({});
  }
}

void ReplayReader::close_request() {
  channel_.reset();
  selector_.cancel_retry();
  request_timer_.cancel_expiry();
  received_.clear();
}

}  // namespace zephyr
