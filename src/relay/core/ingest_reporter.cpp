#include "relay/core/ingest_reporter.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr int max_live_page_size = 500;
/// About 20 kB, as the streams of a page.
constexpr int max_page_viewer_counts = 1600;
/// Several times the cost of reporting one stream, and one viewer count.
constexpr Duration report_time_per_stream = 4us;
constexpr auto report_time_per_count = 500ns;
/// Further queries are dropped, and repeated by their senders.
constexpr size_t max_live_query_count = 512;
/// From a session's end to the acceptance of its successor, which waits for one lease at most.
constexpr Duration max_handover_duration = 1s;
/// Exceeds that plus the age of any collection.
constexpr Duration handover_retention = 6s;
/// More than one, so that the table shrinks after a burst.
constexpr size_t max_expired_handover_count = 16;

bool is_in_page(StreamId id, const proto::live_list::Query& query,
                const proto::live_list::Page& page) {
  return page.has_next_stream() ? id < StreamId{page.next_stream()}
                                : id <= StreamId{query.last_stream()};
}

void describe_live_stream(const PublisherEntry& publisher, proto::live_list::Stream& output,
                          TimePoint now) {
  output.set_name(publisher.name.get_text());
  output.set_generation(publisher.epoch.generation);
  output.set_attempt(publisher.epoch.attempt);
  output.set_start_time_s(publisher.start_time_s);
  output.set_video_codec(std::to_underlying(publisher.meter.get_video_codec()));
  output.set_audio_codec(std::to_underlying(publisher.meter.get_audio_codec()));
  output.set_bitrate_bps(publisher.meter.compute_bitrate_bps(now));
}

}  // namespace

void IngestReporter::handle_query(NodeId source, ByteSpan payload, TimePoint now) {
  const auto query = parse_message<proto::live_list::Query>(payload);
  if (!query || queries_.size() >= max_live_query_count) {
    ++dropped_query_count_;
    return;
  }
  queries_.emplace_back(source, *query, now);
  next_reply_time_ = std::max(next_reply_time_, now);
}

void IngestReporter::change_watching_count(const ChangeWatchingCount& command) {
  const auto count = watching_counts_.try_emplace({command.stream, command.name_checksum}).first;
  count->second += command.change;
  if (count->second == 0) {
    watching_counts_.erase(count);
  }
}

void IngestReporter::add_handover(const PublisherEntry& publisher, TimePoint now) {
  for (size_t count = 0; count < max_expired_handover_count && !handover_keys_.empty() &&
                         handover_keys_.front().second + handover_retention <= now;
       ++count, handover_keys_.pop_front()) {
    handovers_.erase(handover_keys_.front());
  }
  const HandoverKey& key = handover_keys_.emplace_back(publisher.name.get_id(), now);
  describe_live_stream(publisher, handovers_.emplace(key, proto::live_list::Stream())->second, now);
}

// The collector drops the streams that it gets twice because this ends the page earlier.
void IngestReporter::add_handovers(const PendingQuery& pending,
                                   proto::live_list::Page& page) const {
  const TimePoint first_time =
      pending.arrival_time - 1ms * pending.query.collection_age_ms() - max_handover_duration;
  auto item = handovers_.lower_bound({StreamId{pending.query.first_stream()}, TimePoint::min()});
  for (int count = 0;
       item != handovers_.end() && is_in_page(item->first.first, pending.query, page);
       ++count, ++item) {
    const auto& [id, time] = item->first;
    if (count >= max_live_page_size && std::prev(item)->first.first != id) {
      page.set_next_stream(std::to_underlying(id));
    } else if (time >= first_time) {
      *page.add_streams() = item->second;
    }
  }
}

void IngestReporter::add_streams(const proto::live_list::Query& query, proto::live_list::Page& page,
                                 TimePoint now) const {
  const auto& index = publishers_.get_accepted_publishers();
  for (auto item = index.lower_bound({StreamId{query.first_stream()}, PublisherId{}});
       item != index.end() && is_in_page(item->first, query, page); ++item) {
    if (page.streams_size() >= max_live_page_size && std::prev(item)->first != item->first) {
      page.set_next_stream(std::to_underlying(item->first));
    } else if (const PublisherEntry& publisher = publishers_.get_publisher(item->second);
               !publisher.has_left()) {
      describe_live_stream(publisher, *page.add_streams(), now);
    }
  }
}

void IngestReporter::add_viewer_counts(const proto::live_list::Query& query,
                                       proto::live_list::Page& page) const {
  for (auto item = watching_counts_.lower_bound({StreamId{query.first_stream()}, 0});
       item != watching_counts_.end() && is_in_page(item->first.first, query, page); ++item) {
    const auto& [id, checksum] = item->first;
    if (page.viewer_counts_size() >= max_page_viewer_counts && std::prev(item)->first.first != id) {
      page.set_next_stream(std::to_underlying(id));
    } else {
      page.add_watched_streams(std::to_underlying(id));
      page.add_name_checksums(checksum);
      page.add_viewer_counts(item->second);
    }
  }
}

void IngestReporter::advance_time(TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  const PendingQuery pending = queries_.front();
  const proto::live_list::Query& query = pending.query;
  queries_.pop_front();
  proto::live_list::Page page;
  page.set_query_id(query.id());
  add_viewer_counts(query, page);
  add_streams(query, page, now);
  add_handovers(pending, page);
  // The streams can have ended the page earlier.
  while (!page.watched_streams().empty() &&
         !is_in_page(StreamId{*page.watched_streams().rbegin()}, query, page)) {
    page.mutable_watched_streams()->RemoveLast();
    page.mutable_name_checksums()->RemoveLast();
    page.mutable_viewer_counts()->RemoveLast();
  }
  next_reply_time_ = now + report_time_per_stream * page.streams_size() +
                     std::chrono::ceil<Duration>(report_time_per_count * page.viewer_counts_size());
  sender_.send_message(pending.source, Service::live_page, serialize_message(page),
                       {.traffic_class = TrafficClass::storage}, now);
}

void IngestReporter::collect_metrics(MetricsSink& sink) const {
  sink.add_counter(
      "live_list_dropped_queries_total",
      "Queries for this node's live streams that were malformed or exceeded the queue.",
      dropped_query_count_);
}

}  // namespace zephyr
