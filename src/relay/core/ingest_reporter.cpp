#include "relay/core/ingest_reporter.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr int max_live_page_size = 500;
/// Several times the cost of reporting one stream.
constexpr Duration report_time_per_stream = 4us;
/// Further queries are dropped, and repeated by their senders.
constexpr size_t max_live_query_count = 512;

}  // namespace

void IngestReporter::handle_query(NodeId source, ByteSpan payload, TimePoint now) {
  const auto query = parse_message<proto::live_list::Query>(payload);
  if (!query || queries_.size() >= max_live_query_count) {
    ++dropped_query_count_;
    return;
  }
  queries_.emplace_back(source, *query);
  next_reply_time_ = std::max(next_reply_time_, now);
}

void IngestReporter::describe_stream(const PublisherEntry& publisher,
                                     proto::live_list::Stream& output, TimePoint now) const {
  output.set_name(publisher.name.get_text());
  output.set_generation(publisher.epoch.generation);
  output.set_attempt(publisher.epoch.attempt);
  output.set_start_time_s(publisher.start_time_s);
  output.set_video_codec(std::to_underlying(publisher.meter.get_video_codec()));
  output.set_audio_codec(std::to_underlying(publisher.meter.get_audio_codec()));
  output.set_bitrate_bps(publisher.meter.compute_bitrate_bps(now));
  const auto rendition_count = static_cast<RenditionIndex>(publisher.list_streams().size());
  for (RenditionIndex rendition = 0; rendition < rendition_count; ++rendition) {
    if (const WatchEntry* entry = directory_.find_entry(
            publisher.name.derive_rendition_name(rendition), WatchLevel::ingest)) {
      output.set_viewer_count(output.viewer_count() + entry->reported.audience);
    }
  }
}

void IngestReporter::advance_time(TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  const auto [destination, query] = queries_.front();
  queries_.pop_front();
  proto::live_list::Page page;
  page.set_query_id(query.id());
  const auto& index = publishers_.get_accepted_publishers();
  for (auto item = index.lower_bound({StreamId{query.first_stream()}, PublisherId{}});
       item != index.end() && item->first <= StreamId{query.last_stream()}; ++item) {
    if (page.streams_size() >= max_live_page_size && std::prev(item)->first != item->first) {
      page.set_next_stream(std::to_underlying(item->first));
      break;
    }
    if (const PublisherEntry& publisher = publishers_.get_publisher(item->second);
        !publisher.has_left()) {
      describe_stream(publisher, *page.add_streams(), now);
    }
  }
  next_reply_time_ = now + report_time_per_stream * page.streams_size();
  sender_.send_message(destination, Service::live_page, serialize_message(page),
                       {.traffic_class = TrafficClass::storage}, now);
}

void IngestReporter::collect_metrics(MetricsSink& sink) const {
  sink.add_counter(
      "live_list_dropped_queries_total",
      "Queries for this node's live streams that were malformed or exceeded the queue.",
      dropped_query_count_);
}

}  // namespace zephyr
