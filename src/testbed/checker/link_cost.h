#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/metrics.h"
#include "testbed/checker/fault_timeline.h"

/// The bandwidth that a run used on the leased links, relative to the least that it needed.
namespace zephyr {

/// The payload bytes that the links must carry on the initial minimum-delay trees.
struct RequiredBytes {
  /// By index into `Scenario::links`.
  std::map<size_t, uint64_t> media_bytes_by_link;
  uint64_t recording_bytes = 0;

  /// Charges `byte_count` to the links of `tree` that lead to `site`, up to the first of
  /// `reached_sites`, and adds the sites on that path to `reached_sites`.
  void add_delivery(const Scenario& scenario, const PathTree& tree, SiteId site,
                    uint64_t byte_count, SiteSet& reached_sites);
  /// Charges `byte_count` to each link from `source` to the nearest site of another region.
  void add_recording(const Scenario& scenario, const FaultPhase& phase, SiteId source,
                     uint64_t byte_count);

  RequiredBytes& operator+=(const RequiredBytes& other);
};

/// What relays counted on their channels to other sites; see `ChannelCounters`.
struct LinkTraffic {
  uint64_t sent_bytes = 0;
  uint64_t media_bytes = 0;
  uint64_t storage_bytes = 0;
  uint64_t report_bytes = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t parity_bytes = 0;
  /// What the relays received for their viewers, during lingers, and after the end of a watch.
  uint64_t watched_bytes = 0;
  uint64_t lingering_bytes = 0;
  uint64_t unsubscribed_bytes = 0;

  LinkTraffic& operator+=(const LinkTraffic& other);
};

/// Adds the metrics of one relay of the site `site_name` to `traffic`, which must outlive it.
class LinkTrafficSink final : public MetricsSink {
 public:
  LinkTrafficSink(std::string site_name, LinkTraffic& traffic)
      : site_name_(std::move(site_name)), traffic_(traffic) {}

  /// `text` is the relay's reply to `/metrics`.
  void add_prometheus_text(std::string_view text);

  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels) override;
  void add_gauge(std::string_view /*name*/, std::string_view /*help*/, double /*value*/,
                 const MetricLabels& /*labels*/) override {}

 private:
  std::string site_name_;
  LinkTraffic& traffic_;
};

/// The keys `link_cost_ratio` and `link_cost_parts` of docs/testing/report.md. `ip_bytes` is the
/// total that was offered to all links.
nlohmann::ordered_json describe_link_cost(uint64_t ip_bytes, const RequiredBytes& required,
                                          const LinkTraffic& traffic);

}  // namespace zephyr
