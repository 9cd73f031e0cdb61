#include "link/send_history.h"

#include <algorithm>
#include <functional>

#include "base/prefetch.h"

namespace zephyr {
namespace {

/// An overtaken datagram counts as lost in the statistics only after this time.
constexpr Duration max_reordering_window = 20ms;
/// Beyond this many datagrams after the newest acknowledged one, only urgent ones time out. Longer
/// silence is more likely a paused neighbor or a failed link, where retransmissions are waste.
constexpr uint64_t max_tail_timeout_count = 64;
/// An unanswered datagram is forgotten, and its symbol retransmitted, after this time.
constexpr Duration max_history_age = 3s;
/// This many reports stay longer, since a channel in standby answers them later.
constexpr size_t max_old_report_count = 8;

/// Whether the lost datagram `sequence` is part of a run of `long_burst_length` losses.
bool is_in_long_burst(const Report& report, uint64_t sequence) {
  uint64_t first = sequence;
  uint64_t end = sequence + 1;
  while (end - first < long_burst_length && first > report.get_first_sequence() &&
         !report.is_received(first - 1)) {
    --first;
  }
  while (end - first < long_burst_length && end < report.end_sequence && !report.is_received(end)) {
    ++end;
  }
  return end - first == long_burst_length;
}

}  // namespace

HistoryUpdate SendHistory::handle_report(const Report& report) {
  if (report.end_sequence < acknowledged_end_) {
    return {};
  }
  const uint64_t previous_end = std::exchange(acknowledged_end_, report.end_sequence);
  if (report.end_sequence <= first_sequence_) {
    // Without a send time there is no delay sample, and the link would keep its earlier delay.
    return {};
  }
  const TimePoint newest_send_time =
      datagrams_[report.end_sequence - 1 - first_sequence_].send_time;
  // Without reordering, every datagram sent before this time arrived before the report left.
  const TimePoint reported_time = newest_send_time + report.feedback_delay;
  const uint64_t first_reported = report.get_first_sequence();

  prefetch_packets(std::max(previous_end, first_sequence_), report.end_sequence);
  auto datagram = datagrams_.begin();
  for (uint64_t sequence = first_sequence_; sequence < report.end_sequence;
       ++sequence, ++datagram) {
    sent_bytes_ += sequence >= previous_end ? datagram->wire_size : 0;
    if (datagram->is_received) {
      continue;
    }
    const Duration lateness = reported_time - datagram->send_time;
    if (sequence < first_reported) {
      // The reports that covered it were lost. Most likely it arrived, but that is not certain.
      delivered_bytes_ += sequence >= previous_end ? datagram->wire_size : 0;
    } else if (report.is_received(sequence)) {
      datagram->is_received = true;
      delivered_bytes_ += datagram->wire_size;
      if (datagram->is_overtaken) {
        reordering_window_ = std::clamp(lateness, reordering_window_, max_reordering_window);
      }
      resolve_datagram(*datagram, true);
    } else if (lateness >= reordering_window_) {
      datagram->is_overtaken = true;
      if (datagram->symbol) {
        datagram->symbol->is_burst_loss = is_in_long_burst(report, sequence);
      }
      resolve_datagram(*datagram, false);
    }
  }
  reordering_window_ -= reordering_window_ / 1024;

  while (first_sequence_ < report.end_sequence) {
    const SentDatagram& oldest = datagrams_.front();
    if (!oldest.is_received && first_sequence_ >= first_reported &&
        reported_time - oldest.send_time < max_reordering_window) {
      break;
    }
    retire_oldest_datagram(oldest.is_received || oldest.is_overtaken);
  }
  if (report.end_sequence == previous_end) {
    return {};
  }
  return {true, DeliverySample{newest_send_time, report.send_time - report.feedback_delay,
                               sent_bytes_, delivered_bytes_}};
}

// The records of the datagrams and of their packets left the cache a round trip ago. Loading them
// all first overlaps the misses.
void SendHistory::prefetch_packets(uint64_t first_sequence, uint64_t end_sequence) const {
  const auto first = datagrams_.nth(first_sequence - first_sequence_);
  const auto end = datagrams_.nth(end_sequence - first_sequence_);
  std::for_each(first, end, [](const SentDatagram& datagram) { prefetch_object(datagram); });
  std::for_each(first, end, [](const SentDatagram& datagram) {
    if (datagram.symbol) {
      for (const Symbol::Slice& slice : datagram.symbol->slices) {
        prefetch_object(*slice.pending);
      }
    }
  });
}

void SendHistory::retire_oldest_datagram(bool is_outcome_known) {
  SentDatagram& datagram = datagrams_.front();
  resolve_datagram(datagram, datagram.is_received);
  if (is_outcome_known) {
    const size_t size = datagram.wire_size - ip_udp_header_bytes;
    if (!datagram.is_mtu_probe && size <= path_mtu_.get_datagram_bytes()) {
      loss_estimator_.record_datagram(datagram.is_received, datagram.send_time);
    }
    path_mtu_.record_datagram(size, datagram.is_received, datagram.send_time);
  }
  datagrams_.pop_front();
  ++first_sequence_;
}

void SendHistory::resolve_datagram(SentDatagram& datagram, bool is_received) {
  if (const auto block = std::move(datagram.block)) {
    ++(is_received ? block->received_count : block->lost_count);
    if (datagram.symbol && !is_received) {
      block->lost_sources.push_back(std::move(*datagram.symbol));
    }
    update_block(*block);
  } else if (datagram.symbol && !is_received) {
    get_lost_symbols(datagram.symbol->traffic_class).push_back(std::move(*datagram.symbol));
  }
  datagram.symbol.reset();
}

void SendHistory::record_unsent_parity(BlockOutcome& block) {
  ++block.lost_count;
  update_block(block);
}

void SendHistory::update_block(BlockOutcome& block) {
  // On a round trip shorter than the block's duration, a retransmission is faster than parity.
  if (!block.defers_retransmission || block.lost_count > block.parity_count) {
    for (Symbol& symbol : block.lost_sources) {
      get_lost_symbols(symbol.traffic_class).push_back(std::move(symbol));
    }
    block.lost_sources.clear();
  } else if (block.received_count >= block.source_count) {
    block.lost_sources.clear();
  }
}

TimePoint SendHistory::detect_timeouts(Duration timeout, TimePoint urgent_due_time, TimePoint now) {
  while (!datagrams_.empty() && now - datagrams_.front().send_time > max_history_age &&
         (datagrams_.front().requests_report || datagrams_.size() > max_old_report_count)) {
    retire_oldest_datagram(false);
  }
  for (timeout_cursor_ = std::max(timeout_cursor_, first_sequence_);
       timeout_cursor_ < get_next_sequence(); ++timeout_cursor_) {
    SentDatagram& datagram = datagrams_[timeout_cursor_ - first_sequence_];
    if ((datagram.symbol || datagram.block) && datagram.send_time + timeout > now) {
      return datagram.send_time + timeout;
    }
    if (timeout_cursor_ < acknowledged_end_ + max_tail_timeout_count ||
        (datagram.symbol && datagram.symbol->due_time < urgent_due_time)) {
      if (datagram.symbol) {
        datagram.symbol->is_burst_loss = true;
      }
      resolve_datagram(datagram, false);
    }
  }
  return never;
}

size_t SendHistory::get_first_unanswered_index() const {
  return std::max(acknowledged_end_, first_sequence_) - first_sequence_;
}

TimePoint SendHistory::find_unanswered_request_time(size_t ordinal) const {
  auto datagram = datagrams_.nth(get_first_unanswered_index());
  while (true) {
    datagram =
        std::find_if(datagram, datagrams_.end(), std::mem_fn(&SentDatagram::requests_report));
    if (datagram == datagrams_.end()) {
      return never;
    }
    if (--ordinal == 0) {
      return datagram->send_time;
    }
    datagram =
        std::ranges::lower_bound(datagram, datagrams_.end(), datagram->send_time + probe_interval,
                                 {}, &SentDatagram::send_time);
  }
}

TimePoint SendHistory::get_oldest_unanswered_time() const {
  const size_t index = get_first_unanswered_index();
  return index < datagrams_.size() ? datagrams_[index].send_time : never;
}

}  // namespace zephyr
