#include <gtest/gtest.h>

#include <deque>

#include "storage/storage_cluster.h"

// Publishers, concurrent listings and faults in random order. `--gtest_repeat` with
// `--gtest_shuffle` explores further seeds.
namespace zephyr {
namespace {

struct Shape {
  size_t region_count;
  size_t sites_per_region;
};

/// Shards of 3, 3, 5, 3, 2 and 1 members.
constexpr std::array<Shape, 6> shapes{{{3, 1}, {2, 3}, {2, 5}, {1, 3}, {2, 1}, {1, 1}}};

/// What deletes segments.
enum class Deletion : uint8_t { none, by_age, by_size, on_request };
constexpr size_t deletion_count = 4;
constexpr Duration retention_age = 20s;
/// About 20 segments.
constexpr uint64_t retention_bytes = 1500;

constexpr int step_count = 1200;
/// The remainder selects the shape and the deletion, so a failed seed can become a parameter.
constexpr uint64_t seeds_per_shuffle = 1000;

uint64_t get_seed(uint64_t parameter) {
  const int shuffle_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  return parameter + seeds_per_shuffle * shuffle_seed;
}

class CatalogProtocolTest : public testing::TestWithParam<uint64_t> {
 protected:
  /// What the listings that have ended have shown.
  struct Knowledge {
    std::set<SegmentId> acknowledged_ids;
    /// Listed as durable, which is the confirmation for publishers without acknowledgements.
    std::set<SegmentId> durable_ids;
    uint64_t end_position = 0;
    std::set<uint64_t> finished_generations;
    /// The segments below it are deleted.
    SegmentId trim_point;
    /// The positions have been lost since the request.
    bool is_obsolete = false;
  };

  struct Session {
    size_t site = 0;
    BootId boot_id{};
    PublisherId publisher{};
    Epoch epoch;
  };

  struct Backup {
    MemoryKeyValueStore::Entries metadata;
    MemorySegmentDisk::Entries segments;
  };

  bool draw(double probability) { return std::bernoulli_distribution(probability)(cluster.random); }
  size_t draw_site() { return cluster.random() % cluster.get_site_count(); }

  Storage* find_storage(const Session& session) {
    StorageCluster::Node& node = cluster.get_node(session.site);
    return node.boot_id == session.boot_id ? node.storage.get() : nullptr;
  }

  void set_live_generation(std::optional<uint64_t> generation) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.get_node(site).live_generation = generation;
    }
  }

  /// The earlier sessions stay open for a while, as at an edge that has not noticed the takeover.
  void start_session() {
    const size_t site = draw_site();
    if (StorageCluster::Node& node = cluster.get_node(site); node.storage) {
      epoch = draw(0.6) ? Epoch{epoch.generation, 7, epoch.attempt + 1}
                        : Epoch{epoch.generation + 1, 7, 1};
      sessions.push_back({site, node.boot_id, PublisherId{++session_count}, epoch});
      node.storage->start_recording(sessions.back().publisher, name, epoch,
                                    {.has_client_segments = true, .accepts_stored_segments = true});
      set_live_generation(epoch.generation);
    }
  }

  void stop_oldest_session() {
    const bool ends_stream = sessions.size() == 1 && draw(0.5);
    if (Storage* storage = find_storage(sessions.front())) {
      storage->stop_recording(sessions.front().publisher, cluster.now, ends_stream);
    }
    sessions.pop_front();
    if (sessions.empty()) {
      set_live_generation(std::nullopt);
    }
  }

  /// Indexes are skipped and repeated, and each node has its own bytes for an id.
  void upload_segment() {
    const Session& session = sessions[cluster.random() % sessions.size()];
    uint32_t& next_index = next_indexes[session.epoch.generation];
    next_index += draw(0.1) ? 1 : 0;
    const auto index = static_cast<uint32_t>(
        draw(0.7) ? next_index++ : next_index - cluster.random() % std::min(4U, next_index + 1));
    const SegmentId id{name.get_id(), session.epoch.generation, 7, index};
    if (Storage* storage = find_storage(session)) {
      upload_times.try_emplace(id, cluster.now);
      ASSERT_TRUE(storage->upload_segment(
          {session.publisher, index, create_bytes(session.site, id)}, cluster.now));
    }
  }

  static SharedBytes create_bytes(size_t site, const SegmentId& id) {
    return make_segment(id, 10 + site % 2, 0);
  }

  void request_deletion(size_t site) {
    if (const auto& storage = cluster.get_node(site).storage) {
      const uint64_t generation = epoch.generation - cluster.random() % 2;
      requested_generation = std::max(requested_generation, generation);
      const auto end = knowledge.acknowledged_ids.lower_bound({name.get_id(), generation + 1});
      SegmentId point = end == knowledge.acknowledged_ids.begin() ? SegmentId() : *std::prev(end);
      point.index += point == SegmentId() ? 0 : 1;
      const auto handle_result = [this, point](const Result<RecordingsDeleted>& result) {
        knowledge.trim_point = std::max(knowledge.trim_point, result ? point : SegmentId());
      };
      storage->delete_recordings({name, 0, generation, handle_result}, cluster.now);
    }
  }

  /// Whether the deletion of `id` is justified. A trim also deletes all lower ids.
  [[nodiscard]] bool may_be_deleted(const SegmentId& id) const {
    if (deletion == Deletion::by_age) {
      // A segment is recorded before those with higher ids, also of later broadcasts, even if it is
      // uploaded after them.
      return std::any_of(upload_times.find(id), upload_times.end(), [&](const auto& upload) {
        return cluster.now - upload.second >= retention_age;
      });
    }
    if (deletion == Deletion::by_size) {
      return id <= last_excess_id;
    }
    return id.generation <= requested_generation;
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      cluster.run_for(5ms);
      update_last_excess_id();
    }
  }

  void update_last_excess_id() {
    for (size_t site = 0; site < cluster.get_site_count() && deletion == Deletion::by_size;
         ++site) {
      size_t size_bytes = 0;
      SegmentId last_id = last_excess_id;
      for (const auto& [location, entry] : cluster.get_node(site).disk.get_snapshot()) {
        size_bytes += entry.bytes.size();
        last_id = std::max(last_id, entry.record.id);
      }
      last_excess_id = size_bytes > retention_bytes ? last_id : last_excess_id;
    }
  }

  /// At most one node at a time loses its state, and only while the others have recovered.
  void restart_node(size_t site, bool may_lose_state) {
    for (size_t other = 0; other < cluster.get_site_count(); ++other) {
      const auto& storage = cluster.get_node(other).storage;
      may_lose_state &= other == site || (storage && storage->is_recovered());
    }
    StorageCluster::Node& node = cluster.get_node(site);
    if (may_lose_state && cluster.get_site_count() > 1) {
      const Backup backup = draw(0.5) ? backups[site] : Backup();
      node.metadata.restore_snapshot(backup.metadata);
      node.disk.restore_snapshot(backup.segments);
      // The proposer of two members had the only copy of the positions that it committed alone.
      if (cluster.get_site_count() == 2 && site == 0) {
        positions.clear();
        knowledge.end_position = 0;
        knowledge.finished_generations.clear();
        for (auto& [other, earlier] : requests) {
          earlier.is_obsolete = true;
        }
      }
    }
    cluster.start_node(site);
  }

  void inject_fault() {
    const size_t site = draw_site();
    StorageCluster::Node& node = cluster.get_node(site);
    switch (cluster.random() % 5) {
      case 0:
        backups[site] = {node.metadata.get_snapshot(), node.disk.get_snapshot()};
        break;
      case 1:
        node.partition_index = 1;
        cluster.announce_change();
        break;
      case 2:
        node.is_disk_stalled = true;
        break;
      default:
        if (node.storage) {
          cluster.kill_node(site);
          requests.erase(site);
        }
    }
  }

  void heal_node(size_t site) {
    StorageCluster::Node& node = cluster.get_node(site);
    node.is_disk_stalled = false;
    if (std::exchange(node.partition_index, 0) != 0) {
      cluster.announce_change();
    }
    if (!node.storage) {
      restart_node(site, draw(0.5));
    }
  }

  void request_listing(size_t site) {
    if (const auto& storage = cluster.get_node(site).storage;
        storage && requests.try_emplace(site, knowledge).second) {
      storage->list_segments({.name = name}, cluster.now);
    }
  }

  void collect_results() {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      StorageCluster::Node& node = cluster.get_node(site);
      for (const SegmentId& id : std::exchange(node.acknowledged_ids, {})) {
        const size_t size_bytes = create_bytes(site, id).size();
        ASSERT_EQ(acknowledged_sizes.emplace(id, size_bytes).first->second, size_bytes);
        knowledge.acknowledged_ids.insert(id);
      }
      if (const auto listing = std::exchange(node.listing, {});
          listing && requests.contains(site)) {
        const Knowledge earlier = std::move(requests.extract(site).mapped());
        if (listing->segments) {
          check_entries(*listing, earlier);
          check_positions(*listing, earlier);
        }
      }
    }
  }

  void check_entries(const SegmentsListed& listing, const Knowledge& earlier) {
    ASSERT_FALSE(listing.is_partial);
    std::set<SegmentId> ids(listing.missing_segments.begin(), listing.missing_segments.end());
    for (const SegmentInfo& info : *listing.segments) {
      ASSERT_TRUE(ids.insert(info.id).second);
      if (earlier.acknowledged_ids.contains(info.id)) {
        ASSERT_EQ(info.size_bytes, acknowledged_sizes.at(info.id));
      }
      if (info.is_durable) {
        knowledge.durable_ids.insert(info.id);
      }
    }
    ASSERT_TRUE(ids.empty() || *ids.begin() >= earlier.trim_point)
        << "deleted segment " << format_segment_id(*ids.begin());
    std::set<SegmentId> confirmed_ids = earlier.durable_ids;
    confirmed_ids.insert(earlier.acknowledged_ids.begin(), earlier.acknowledged_ids.end());
    for (const SegmentId& id : confirmed_ids) {
      if (!ids.contains(id)) {
        ASSERT_TRUE((ids.empty() || id < *ids.begin()) && may_be_deleted(id))
            << format_segment_id(id);
      }
    }
  }

  /// An id has a second position only as the late fill of a gap.
  static void check_duplicates(std::span<const TimelineEntry> timeline) {
    std::map<SegmentId, const TimelineEntry*> previous_entries;
    for (const TimelineEntry& entry : timeline) {
      if (const TimelineEntry* previous = std::exchange(previous_entries[entry.info.id], &entry)) {
        ASSERT_TRUE(previous->info.size_bytes == 0 && entry.is_late && entry.info.size_bytes != 0)
            << fmt::format("segment {} at positions {} ({} bytes) and {} ({} bytes)",
                           format_segment_id(entry.info.id), previous->position,
                           previous->info.size_bytes, entry.position, entry.info.size_bytes);
      }
    }
  }

  void check_positions(const SegmentsListed& listing, const Knowledge& earlier) {
    if (listing.is_order_provisional || earlier.is_obsolete) {
      return;
    }
    check_duplicates(listing.timeline);
    ++checked_listing_count;
    for (const TimelineEntry& entry : listing.timeline) {
      const auto value = std::pair(entry.info.id, entry.is_late);
      const auto [known, is_new] = positions.emplace(entry.position, value);
      ASSERT_EQ(known->second, value) << "position " << entry.position;
      ASSERT_FALSE(is_new && entry.position >= earlier.end_position && !entry.is_late &&
                   earlier.finished_generations.contains(entry.info.id.generation));
      knowledge.end_position = std::max(knowledge.end_position, entry.position + 1);
    }
    if (listing.is_order_stale) {
      return;
    }
    if (!listing.timeline.empty() || deletion == Deletion::none) {
      ASSERT_GE(listing.timeline.empty() ? 0 : listing.timeline.back().position + 1,
                earlier.end_position);
    }
    for (const BroadcastInfo& broadcast : listing.broadcasts) {
      if (broadcast.is_closed()) {
        knowledge.finished_generations.insert(broadcast.generation);
      } else {
        ASSERT_FALSE(earlier.finished_generations.contains(broadcast.generation));
      }
    }
  }

  void run_step() {
    if (sessions.empty() || draw(0.02)) {
      start_session();
    } else if (draw(0.015 * static_cast<double>(sessions.size()))) {
      stop_oldest_session();
    } else if (draw(0.3)) {
      upload_segment();
    }
    if (draw(0.015)) {
      inject_fault();
    }
    if (draw(0.02 * static_cast<double>(cluster.get_site_count()))) {
      heal_node(draw_site());
    }
    if (deletion == Deletion::on_request && draw(0.005)) {
      request_deletion(draw_site());
    }
    request_listing(draw_site());
    run_for(5ms * (1 + cluster.random() % 30));
    collect_results();
  }

  const Shape shape = shapes[GetParam() % seeds_per_shuffle % shapes.size()];
  const Deletion deletion =
      static_cast<Deletion>(GetParam() % seeds_per_shuffle / shapes.size() % deletion_count);
  StorageCluster cluster{{.retention_age = deletion == Deletion::by_age ? retention_age : 0s,
                          .retention_bytes = deletion == Deletion::by_size ? retention_bytes : 0,
                          .replacement_delay = 2s},
                         shape.region_count,
                         shape.sites_per_region,
                         get_seed(GetParam())};
  const StreamName name = make_stream_name("r0.show");
  Epoch epoch{1, 7, 0};
  uint64_t session_count = 0;
  std::deque<Session> sessions;
  std::map<uint64_t, uint32_t> next_indexes;
  std::map<size_t, Backup> backups;
  Knowledge knowledge;
  /// By site: the knowledge at the start of its listing in progress.
  std::map<size_t, Knowledge> requests;
  std::map<SegmentId, size_t> acknowledged_sizes;
  std::map<uint64_t, std::pair<SegmentId, bool>> positions;
  std::map<SegmentId, TimePoint> upload_times;
  /// The highest one of a deletion request.
  uint64_t requested_generation = 0;
  /// The highest id that a store has had while it exceeded `retention_bytes`.
  SegmentId last_excess_id;
  size_t checked_listing_count = 0;
};

TEST_P(CatalogProtocolTest, ListsEveryAcknowledgedSegmentAtOnePosition) {
  SCOPED_TRACE(fmt::format("seed {}", get_seed(GetParam())));
  cluster.loss_ratio = 0.03;
  cluster.duplicate_ratio = 0.03;
  cluster.filter = [this](size_t, size_t) -> std::optional<Duration> {
    return 1ms * (cluster.random() % (draw(0.02) ? 3000 : 30));
  };
  for (int step = 0; step < step_count && !HasFatalFailure(); ++step) {
    run_step();
  }
  ASSERT_FALSE(HasFatalFailure());
  cluster.filter = nullptr;
  cluster.loss_ratio = 0;
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    heal_node(site);
  }
  while (!sessions.empty()) {
    stop_oldest_session();
  }
  run_for(15s);
  collect_results();
  // No monitor runs here, so the session of a successor closes the last broadcast. A listing ends
  // no broadcast that repair has first committed during that listing.
  SegmentsListed listing;
  for (int count = 0; count < 3; ++count) {
    for (size_t site = 0; site < cluster.get_site_count(); ++site) {
      cluster.get_node(site).live_generation = count < 2 ? std::optional(UINT64_MAX) : std::nullopt;
    }
    listing = cluster.request_listing(0, {.name = name, .allows_partial = true});
    check_entries(listing, knowledge);
    check_positions(listing, knowledge);
  }
  EXPECT_TRUE(listing.is_finished);
  if (deletion == Deletion::none) {
    std::set<SegmentId> positioned_ids;
    for (const TimelineEntry& entry : listing.timeline) {
      positioned_ids.insert(entry.info.id);
    }
    std::set<SegmentId> ids(listing.missing_segments.begin(), listing.missing_segments.end());
    for (const SegmentInfo& info : *listing.segments) {
      ids.insert(info.id);
    }
    EXPECT_EQ(positioned_ids, ids);
  }
  EXPECT_EQ(acknowledged_sizes.empty(), shape.region_count == 1);
  EXPECT_GT(checked_listing_count, 0);
  // A crash loses up to 60 s of the ages, so a lone node and a rare seed expire nothing.
  if ((deletion == Deletion::by_age && cluster.get_site_count() > 1 && !GTEST_FLAG_GET(shuffle)) ||
      deletion == Deletion::by_size) {
    EXPECT_TRUE(listing.segments->empty() ||
                listing.segments->front().id > upload_times.begin()->first)
        << "nothing was deleted";
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatalogProtocolTest,
                         testing::Range<uint64_t>(0, shapes.size() * deletion_count));
// A lone member loses an entry; a member has a gap where another has bytes; an order misses a trim.
INSTANTIATE_TEST_SUITE_P(PositionsWithoutEntries, CatalogProtocolTest,
                         testing::Values(11008004, 31013003, 31011010));
// A listing adopts an order with the bytes of an entry that it has read as a gap.
INSTANTIATE_TEST_SUITE_P(FilledGap, CatalogProtocolTest, testing::Values(57018));
// The disk of the proposer of two members stalls after it has committed positions alone.
INSTANTIATE_TEST_SUITE_P(StalledProposer, CatalogProtocolTest, testing::Values(1022004, 1168022));
// A listing that has seen a session adopts an order that has closed its broadcast since.
INSTANTIATE_TEST_SUITE_P(StaleSession, CatalogProtocolTest,
                         testing::Values(108020, 131010, 174019));

}  // namespace
}  // namespace zephyr
