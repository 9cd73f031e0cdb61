// Offers commits at a fixed rate to one member of a catalog shard, with its real threads and disk.

#include <absl/strings/numbers.h>
#include <sys/resource.h>

#include <condition_variable>
#include <fstream>

#include "base/digest.h"
#include "storage/catalog/rocks_catalog_database.h"
#include "storage/catalog/test_records.h"
#include "storage/memory_key_value_store.h"
#include "storage/memory_segment_disk.h"
#include "storage/spool/memory_spool_disk.h"
#include "storage/storage.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr NodeId member_node{SiteId{0}, 0};
constexpr NodeId ingest_node{SiteId{0}, 1};
constexpr Duration segment_duration = 2s;
const HolderSet holders{{SiteId{3}, 17}, {SiteId{20}, 5}};

TimePoint read_clock() {
  return TimePoint(
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

Duration read_cpu_time() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 1s * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1us * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

double read_resident_megabytes() {
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return static_cast<double>(page_count * getpagesize()) / 1e6;
}

struct Stream {
  StreamName name;
  uint32_t next_index = 0;
};

/// The member's storage thread. The network consists of `commit_entry` and `send_message`.
class Member final : NetworkView, MessageSender, StorageListener {
 public:
  explicit Member(const std::filesystem::path& directory)
      : database_(open_catalog_database(directory, damage_report_, [this](auto completion) {
          const std::lock_guard lock(mutex_);
          completions_.push_back(std::move(completion));
          wakeup_.notify_one();
        })) {}

  [[nodiscard]] CatalogDatabase& get_database() const { return *database_; }

  void start_storage() {
    storage_.emplace(StorageConfig(), BootId{1}, static_cast<NetworkView&>(*this),
                     static_cast<MessageSender&>(*this), metadata_, *database_, disk_, spool_,
                     static_cast<StorageListener&>(*this), read_clock());
  }

  /// The latency counts from `due_time`.
  void commit_entry(Stream& stream, TimePoint due_time) {
    pb::Envelope envelope;
    envelope.set_version(1);
    envelope.set_call_id(due_times_.size());
    due_times_.push_back(due_time);
    catalog_pb::Request& request = *envelope.mutable_request()->mutable_catalog();
    request.set_name(stream.name.get_text());
    request.add_members(pack_node_id(member_node));
    const StreamId id = stream.name.get_id();
    encode_record(id, make_typical_record(id, stream.next_index, stream.next_index + 1, holders),
                  request.mutable_merge());
    ++stream.next_index;
    Bytes payload;
    ByteWriter(payload).write_length_prefixed(serialize_message(envelope));
    storage_->handle_message(ingest_node, payload, read_clock());
  }

  void run_completions(Duration timeout) {
    std::unique_lock lock(mutex_);
    wakeup_.wait_for(lock, timeout, [this] { return !completions_.empty(); });
    const auto completions = std::exchange(completions_, {});
    lock.unlock();
    for (const auto& completion : completions) {
      completion(read_clock());
    }
    storage_->advance_time(read_clock());
  }

  /// Of the synced votes.
  [[nodiscard]] const std::vector<Duration>& get_latencies() const { return latencies_; }

 private:
  void send_message(NodeId, Service, Bytes payload, const SendOptions&, TimePoint now) override {
    const auto envelope =
        parse_message<pb::Envelope>(ByteReader(payload).read_length_prefixed()).value();
    if (const catalog_pb::Response& vote = envelope.response().catalog();
        vote.is_synced() && vote.is_recovered()) {
      latencies_.push_back(now - due_times_.at(envelope.call_id()));
    }
  }

  [[nodiscard]] NodeId get_local_node() const override { return member_node; }
  [[nodiscard]] const Topology& get_topology() const override { return topology_; }
  [[nodiscard]] uint64_t get_version() const override { return 0; }
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override {
    return node == member_node ? std::optional(NodeStatus()) : std::nullopt;
  }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId) const override { return {}; }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId, StreamId) const override {
    return std::nullopt;
  }
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId) const override { return 0ms; }
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId, SiteId) const override {
    return std::nullopt;
  }
  void handle_segment_acknowledged(const SegmentAcknowledged&) override {}
  void handle_segment_outcome(const StreamName&, const Epoch&, uint32_t, SegmentOutcome) override {}
  void handle_segments_listed(SegmentsListed) override {}
  void handle_segment_fetched(SegmentFetched) override {}

  const Topology topology_{.sites = {{.name = "site", .region = "region", .nodes = {{}}}}};
  std::mutex mutex_;
  std::condition_variable wakeup_;
  std::vector<std::function<void(TimePoint)>> completions_;
  DamageReport damage_report_;
  std::unique_ptr<CatalogDatabase> database_;
  MemoryKeyValueStore metadata_;
  MemorySegmentDisk disk_;
  MemorySpoolDisk spool_;
  std::optional<Storage> storage_;
  std::vector<TimePoint> due_times_;
  std::vector<Duration> latencies_;
};

/// The streams have `history_count` entries each, and are at all offsets of their last extents.
std::vector<Stream> fill_catalog(const std::filesystem::path& directory, size_t stream_count,
                                 uint32_t history_count) {
  const Member member(directory);
  std::vector<Stream> streams;
  while (streams.size() < stream_count) {
    member.get_database().run_transaction([&](WriteBuffer& buffer) {
      RecordStore records(buffer, 0s);
      while (streams.size() < stream_count && buffer.get_size_bytes() < size_t{4} << 20) {
        const Stream& stream = streams.emplace_back(
            get_value_or_throw(StreamName::parse(fmt::format("stream-{}", streams.size()))),
            history_count + streams.size() % segments_per_extent);
        records.merge_record(
            get_record_key(stream.name),
            make_typical_record(stream.name.get_id(), 0, stream.next_index, holders));
      }
    });
  }
  return streams;
}

void offer_commits(Member& member, std::vector<Stream>& streams, uint64_t rate, Duration duration) {
  const uint64_t total_count = rate * (duration / 1s);
  const Duration cpu_time = read_cpu_time();
  const TimePoint start_time = read_clock();
  uint64_t count = 0;
  const auto get_due_time = [&] { return start_time + Duration(1s) * count / rate; };
  // A later vote would not count.
  while (member.get_latencies().size() < total_count && read_clock() < start_time + duration + 2s) {
    for (const TimePoint now = read_clock(); count < total_count && get_due_time() <= now;
         ++count) {
      member.commit_entry(streams[count % streams.size()], TimePoint(get_due_time()));
    }
    member.run_completions(1ms);
  }
  std::vector<Duration> latencies = member.get_latencies();
  std::ranges::sort(latencies);
  const auto get_quantile_ms = [&](double ratio) {
    return 1e3 * to_seconds(latencies.at(static_cast<size_t>(ratio * (latencies.size() - 1))));
  };
  fmt::print(
      "{} of {} commits synced; latency p50 {:.1f} ms, p99 {:.1f} ms, maximum {:.1f} ms; {:.0f} us "
      "of CPU time each; {:.0f} MB resident\n",
      latencies.size(), total_count, get_quantile_ms(0.5), get_quantile_ms(0.99),
      get_quantile_ms(1), 1e6 * to_seconds(read_cpu_time() - cpu_time) / latencies.size(),
      read_resident_megabytes());
}

void run_benchmark(const std::filesystem::path& parent, uint32_t rate, Duration duration,
                   uint32_t history_count) {
  const auto directory = parent / fmt::format("catalog-benchmark-{:x}", generate_random_uint64());
  std::vector<Stream> streams =
      fill_catalog(directory, rate * (segment_duration / 1s), history_count);
  uint64_t entry_count = 0;
  for (const Stream& stream : streams) {
    entry_count += stream.next_index;
  }
  {
    const TimePoint start_time = read_clock();
    Member member(directory);
    member.start_storage();
    fmt::print("opened {} entries of {} streams in {:.2f} s\n", entry_count, streams.size(),
               to_seconds(read_clock() - start_time));
    offer_commits(member, streams, rate, duration);
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace zephyr::storage

int main(int argument_count, char** arguments) {
  uint32_t rate = 0;
  uint32_t duration_s = 0;
  uint32_t history_count = 0;
  if (argument_count != 5 || !absl::SimpleAtoi(arguments[2], &rate) ||
      !absl::SimpleAtoi(arguments[3], &duration_s) ||
      !absl::SimpleAtoi(arguments[4], &history_count) || rate == 0 || duration_s == 0) {
    fmt::print(stderr,
               "usage: catalog_benchmark DIRECTORY COMMITS_PER_SECOND SECONDS "
               "EARLIER_SEGMENTS_PER_STREAM\n");
    return 2;
  }
  zephyr::storage::run_benchmark(arguments[1], rate, std::chrono::seconds(duration_s),
                                 history_count);
}
