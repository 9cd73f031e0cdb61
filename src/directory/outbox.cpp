#include "directory/outbox.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// Under load, waiting this long shares a message and its acknowledgement among many entries.
constexpr Duration batch_delay = 1ms;
/// An entry has under 800 bytes, so a batch stays below `max_message_bytes`.
constexpr int max_batch_entry_count = 256;
/// Beyond this many unacknowledged batches, the oldest is given up.
constexpr size_t max_sent_batch_count = 16384;
constexpr int max_attempt_count = 6;
/// Added to two round trips: one for the acknowledgement, one for a hop-by-hop repair.
constexpr Duration retry_margin = 100ms;
constexpr Duration retry_scan_interval = 25ms;
/// The budget of repetitions refills at this interval, and by the second value for each batch that
/// is acknowledged without one. Its burst covers the batches that a failed hub takes with it.
constexpr Duration retry_interval = 50ms;
constexpr Duration acknowledgement_refund = retry_interval / 4;
constexpr int retry_burst_count = 256;

}  // namespace

DirectoryOutbox::DirectoryOutbox(BootId boot_id, const NetworkView& view, MessageSender& sender)
    : boot_id_(boot_id),
      view_(view),
      sender_(sender),
      // A delayed acknowledgement for an earlier boot must not match a new batch.
      next_batch_id_((mix_bits(std::to_underlying(boot_id)) >> 16) + 1) {}

proto::directory::Watch& DirectoryOutbox::add_watch(NodeId destination, TimePoint now) {
  return *get_open_batch(destination, now).add_watches();
}

proto::directory::Record& DirectoryOutbox::add_record(NodeId destination, TimePoint now) {
  return *get_open_batch(destination, now).add_records();
}

void DirectoryOutbox::expedite_batch(NodeId destination) {
  open_batches_.at(destination).is_expedited = true;
}

void DirectoryOutbox::handle_batch(NodeId source, const proto::directory::Batch& batch,
                                   TimePoint now) {
  for (const uint64_t batch_id : batch.acknowledged_batch_ids()) {
    if (const auto sent = sent_batches_.extract(batch_id);
        sent && sent.mapped().attempt_count == 1) {
      retry_budget_.limit_debt(retry_budget_.get_debt(now) - acknowledgement_refund, now);
    }
  }
  if (batch.batch_id() != 0) {
    get_open_batch(source, now).add_acknowledged_batch_ids(batch.batch_id());
  }
}

proto::directory::Batch& DirectoryOutbox::get_open_batch(NodeId destination, TimePoint now) {
  OpenBatch& batch = open_batches_[destination];
  if (batch.message.watches_size() + batch.message.records_size() >= max_batch_entry_count) {
    send_batch(destination, batch, now);
    batch = {};
  }
  flush_time_ = std::min(flush_time_, now + batch_delay);
  return batch.message;
}

void DirectoryOutbox::send_batch(NodeId destination, OpenBatch& open_batch, TimePoint now) {
  proto::directory::Batch& batch = open_batch.message;
  batch.set_boot_id(std::to_underlying(boot_id_));
  if (destination == view_.get_local_node() || batch.watches_size() + batch.records_size() == 0) {
    sender_.send_message(destination, Service::directory, serialize_message(batch), {}, now);
    return;
  }
  if (sent_batches_.size() == max_sent_batch_count) {
    sent_batches_.erase(sent_batches_.begin());
    ++abandoned_count_;
  }
  batch.set_batch_id(next_batch_id_++);
  SentBatch& sent = sent_batches_[batch.batch_id()];
  sent = {.destination = destination,
          .payload = serialize_message(batch),
          .is_expedited = open_batch.is_expedited};
  transmit_batch(sent, now);
}

void DirectoryOutbox::transmit_batch(SentBatch& batch, TimePoint now) {
  sender_.send_message(batch.destination, Service::directory, batch.payload,
                       {.use_two_paths = batch.is_expedited || batch.attempt_count > 0}, now);
  schedule_retry(batch, now);
}

void DirectoryOutbox::schedule_retry(SentBatch& batch, TimePoint now) {
  const Duration path_delay = view_.find_path_delay(batch.destination.site).value_or(100ms);
  const Duration acknowledgement_delay = batch.is_expedited ? Duration{} : 4 * path_delay;
  batch.retry_time = now + acknowledgement_delay + retry_margin * (1 << batch.attempt_count);
  retry_time_ = std::min(retry_time_, batch.retry_time);
  ++batch.attempt_count;
}

bool DirectoryOutbox::try_charge_retry(const SentBatch& batch, TimePoint now) {
  // Stalled viewers wait for it, and it is due before its acknowledgement can arrive.
  if (batch.is_expedited && batch.attempt_count <= 2) {
    return true;
  }
  if (retry_budget_.get_debt(now) >= retry_burst_count * retry_interval) {
    return false;
  }
  retry_budget_.consume_tokens(retry_interval, now);
  return true;
}

void DirectoryOutbox::advance_time(TimePoint now) {
  if (now >= flush_time_) {
    flush_time_ = never;
    for (auto& [destination, batch] : std::exchange(open_batches_, {})) {
      send_batch(destination, batch, now);
    }
  }
  if (now < retry_time_) {
    return;
  }
  retry_time_ = never;
  for (auto position = sent_batches_.begin(); position != sent_batches_.end();) {
    SentBatch& batch = position->second;
    if (batch.retry_time <= now) {
      if (batch.attempt_count == max_attempt_count) {
        position = sent_batches_.erase(position);
        ++abandoned_count_;
        continue;
      }
      if (try_charge_retry(batch, now)) {
        transmit_batch(batch, now);
        ++retry_count_;
      } else {
        schedule_retry(batch, now);
        ++omitted_retry_count_;
      }
    }
    retry_time_ = std::min(retry_time_, std::max(batch.retry_time, now + retry_scan_interval));
    ++position;
  }
}

TimePoint DirectoryOutbox::get_next_wakeup() const {
  return std::min(flush_time_, retry_time_);
}

void DirectoryOutbox::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("directory_batch_retries_total", "Directory batches sent again.", retry_count_);
  sink.add_counter("directory_omitted_retries_total", "Repetitions of batches beyond the budget.",
                   omitted_retry_count_);
  sink.add_counter("directory_batches_abandoned_total", "Directory batches never acknowledged.",
                   abandoned_count_);
}

}  // namespace zephyr
