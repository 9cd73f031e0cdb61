#include "client/replay_reader.h"

namespace zephyr {
namespace {

constexpr Duration read_ahead_duration = 1s;
/// An edge starts no more than this for one connection.
constexpr size_t max_read_ahead_bytes = size_t{16} << 20;
/// Half of an edge's limit of requests, since all readers of a client share the connection.
constexpr size_t max_read_ahead_channel_count = 32;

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
  request_timer_.set_expiry(now + config_.request_timeout);
  tried_addresses_.insert(address);
  if (segments_ && relisting_ != Relisting::requested) {
    segment_requests_.erase(next_index_);
    request_segment(next_index_, address, now).set_listener(*this);
    return;
  }
  listing_channel_.emplace(client_, address, static_cast<ChannelListener&>(*this), now,
                           ConnectionUse::replay);
  proto::native::ClientMessage message;
  message.mutable_list_segments()->set_stream(name_.get_text());
  message.mutable_list_segments()->set_token(config_.token);
  message.mutable_list_segments()->set_allows_partial(config_.allows_partial);
  listing_channel_->send_control(message);
}

SegmentRequest& ReplayReader::request_segment(size_t index, const std::string& address,
                                              TimePoint now) {
  const SegmentInfo& info = (*segments_)[index];
  proto::native::ClientMessage message;
  message.mutable_fetch_segment()->set_stream(name_.get_text());
  message.mutable_fetch_segment()->set_token(config_.token);
  message.mutable_fetch_segment()->set_allows_partial(config_.allows_partial);
  to_proto(info.id, message.mutable_fetch_segment()->mutable_key());
  return segment_requests_.try_emplace(index, client_, address, info, message, now).first->second;
}

void ReplayReader::request_segments_ahead(SegmentRequest& current, TimePoint now) {
  while (!delivery_times_.empty() && delivery_times_.front() + read_ahead_duration < now) {
    delivery_times_.pop_front();
  }
  const size_t end_index = std::min(next_index_ + 1 + delivery_times_.size(), segments_->size());
  size_t size_bytes = 0;
  for (size_t index = next_index_ + 1; index < end_index; ++index) {
    size_bytes += (*segments_)[index].size_bytes;
    if (size_bytes > max_read_ahead_bytes ||
        current.get_connection().get_channel_count() >= max_read_ahead_channel_count) {
      return;
    }
    if (!is_missing_[index] && !segment_requests_.contains(index)) {
      request_segment(index, current.get_address(), now);
    }
  }
}

void ReplayReader::handle_control(const proto::native::EdgeMessage& message, TimePoint now) {
  if (is_rejection(message) && !partial_list_) {
    close_requests();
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

void ReplayReader::handle_verified_segment(const SharedBytes& bytes, TimePoint now) {
  deliver_segment(bytes, now);
  start_next_request(now);
}

void ReplayReader::deliver_segment(const SharedBytes& bytes, TimePoint now) {
  delivery_times_.push_back(now);
  listener_.handle_segment((*segments_)[next_index_++], bytes);
}

void ReplayReader::check_progress(TimePoint now) {
  const EdgeConnection& connection = listing_channel_
                                         ? listing_channel_->get_connection()
                                         : segment_requests_.at(next_index_).get_connection();
  const TimePoint deadline = connection.get_last_transfer_time() + config_.request_timeout;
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
  close_requests();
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
  listing_channel_.reset();
  first_failure_time_.reset();
  relisting_ = Relisting::unneeded;
  tried_addresses_.clear();
  selector_.record_success();
  while (next_index_ < segments_->size()) {
    segment_requests_.erase(segment_requests_.begin(), segment_requests_.lower_bound(next_index_));
    const auto request = segment_requests_.find(next_index_);
    const bool is_requested = request != segment_requests_.end();
    if (is_missing_[next_index_]) {
      listener_.handle_segment((*segments_)[next_index_++], make_missing_error());
    } else if (is_requested && request->second.get_bytes()) {
      deliver_segment(*request->second.get_bytes(), now);
    } else {
      if (is_requested && request->second.is_pending()) {
        request->second.set_listener(*this);
        request_timer_.set_expiry(now + config_.request_timeout);
        tried_addresses_.insert(request->second.get_address());
        selector_.return_to_edge(request->second.get_address());
      } else {
        selector_.connect_best_edge(now);
      }
      request_segments_ahead(segment_requests_.at(next_index_), now);
      return;
    }
  }
  close_requests();
  listener_.handle_finish({});
}

void ReplayReader::close_requests() {
  listing_channel_.reset();
  segment_requests_.clear();
  delivery_times_.clear();
  selector_.cancel_retry();
  request_timer_.cancel_expiry();
}

}  // namespace zephyr
