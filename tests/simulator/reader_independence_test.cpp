// What a recording finally contains, and in which order, does not depend on who has listed it.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "known_issue.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/playlist_order.h"
#include "simulator/random_source.h"
#include "simulator/simulation.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr int reader_site_count = 3;

Scenario create_reader_scenario() {
  std::string text = "name = \"mesh\"\nduration_s = 60\n";
  for (int index = 0; index < reader_site_count; ++index) {
    text += fmt::format(
        "[[sites]]\nname = \"s{0}\"\nregion = \"r{0}\"\nlatitude = {0}\nlongitude = 0\n", index);
    for (int other = 0; other < index; ++other) {
      text +=
          fmt::format("[[links]]\nsites = [\"s{}\", \"s{}\"]\ndelay_ms = 20\ncapacity_mbps = 400\n",
                      index, other);
    }
  }
  return parse_scenario(text, "mesh.toml");
}

struct ServedPlaylist {
  HlsFormat format;
  GenerationRange generations;
  /// The discontinuity number, the duration and the URL, by media sequence number.
  std::map<uint64_t, std::string> entries;
  bool has_ended = false;
  /// A trim has dropped its cursor.
  bool is_gone = false;
};

/// Does what a playlist request does with `listing`. `pinned_format` is set for a reload.
ServedPlaylist serve_playlist(const StreamName& name, SegmentsListed listing,
                              const GenerationRange& generations,
                              const std::optional<HlsFormat>& pinned_format = std::nullopt) {
  const ReplayCursors cursors = parse_replay_cursors(name.get_id(), listing.trim_cursor).value();
  const PlaylistOrder order = order_playlist(listing, cursors, generations, pinned_format);
  const ReplayCursor* cursor = find_replay_cursor(cursors, order.sorted_end);
  if (cursor == nullptr) {
    EXPECT_EQ(cursors.size(), max_replay_cursor_count);
    return {.is_gone = true};
  }
  const HlsRecording recording{.timeline = listing.timeline,
                               .trimmed_state = cursor->joined_state,
                               .generations = generations,
                               .is_running = order.is_running,
                               .is_last_part_closed = order.is_last_part_closed};
  ServedPlaylist playlist{pinned_format.value_or(select_hls_format(recording, {}).value()),
                          generations};
  playlist.format.sorted_end = order.sorted_end;
  playlist.format.resumption = order.resumption;
  playlist.has_ended = !order.is_running;
  std::istringstream lines(format_hls_playlist(
      recording, {playlist.format, {.ends_in_gap = true}, pinned_format || order.is_running}));
  uint64_t number = 0;
  uint64_t discontinuity_number = 0;
  for (std::string line, url; std::getline(lines, line);) {
    const std::string value = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE")) {
      number = std::stoull(value);
    } else if (line.starts_with("#EXT-X-DISCONTINUITY-SEQUENCE")) {
      discontinuity_number = std::stoull(value);
    } else if (line == "#EXT-X-DISCONTINUITY") {
      ++discontinuity_number;
    } else if (line.starts_with("#EXTINF") && std::getline(lines, url)) {
      playlist.entries[number++] = fmt::format("{} {} {}", discontinuity_number, value, url);
    }
  }
  return playlist;
}

/// A native publisher with uplink outages, whose actions depend only on the seed.
class OutageRun : SimulationListener {
 public:
  OutageRun(uint64_t seed, bool has_readers, Duration retention_age = default_retention_age)
      : simulation_({.node = {.storage = {.retention_age = retention_age}}, .step_interval = 5ms},
                    create_reader_scenario(), seed, *this),
        script_(seed),
        reader_random_(seed + 1),
        has_readers_(has_readers) {
    simulation_.run_for(5s);
  }

  void run_broadcasts(int count) {
    for (int index = 0; index < count; ++index) {
      run_broadcast();
    }
    pass_time(15s);
  }

  [[nodiscard]] size_t get_trimmed_entry_count() const { return trimmed_entry_count_; }

  /// Returns the entries of the finished playlist, without the start nonces.
  std::vector<std::string> list_final_entries() {
    run_broadcasts(2);
    const ServedPlaylist playlist = serve_playlist(name_, request_listing(), {});
    EXPECT_TRUE(playlist.has_ended);
    expect_stored_segments(playlist);
    std::vector<std::string> entries;
    for (auto [number, entry] : playlist.entries) {
      for (const uint64_t nonce : start_nonces_) {
        const std::string text = fmt::format("{:016x}", nonce);
        for (size_t offset = 0; (offset = entry.find(text)) != std::string::npos;) {
          entry.erase(offset, text.size());
        }
      }
      entries.push_back(entry);
    }
    return entries;
  }

  /// Each session follows the seal of the previous one. The second and the third store no segment.
  void expect_each_seal_to_end_its_playlists() {
    std::vector<ServedPlaylist> playlists;
    for (uint32_t attempt = 1; attempt <= 4; ++attempt) {
      const auto send_segments = [&] {
        for (int count = 0; count < 4; ++count) {
          send_second(/*is_live_lost=*/false);
        }
      };
      open_session(attempt);
      if (attempt == 1) {
        send_segments();
      }
      playlists.push_back(serve_playlist(name_, request_listing(), {}));
      if (attempt == 4) {
        send_segments();
        // A player's reload reopens the broadcast.
        request_listing();
      }
      is_session_open_ = false;
      simulation_.submit_command(edge_, ClosePublisher{publisher_, /*ends_stream=*/false});
      pass_time(20s);
      EXPECT_FALSE(serve_playlist(name_, request_listing(), {}, playlists.back().format).has_ended)
          << "attempt " << attempt;
      pass_time(30s);
      const SegmentsListed listing = request_listing();
      for (size_t index = 0; index < playlists.size(); ++index) {
        const ServedPlaylist reloaded = serve_playlist(name_, listing, {}, playlists[index].format);
        EXPECT_TRUE(reloaded.has_ended) << "attempt " << attempt << ", playlist " << index;
        EXPECT_EQ(reloaded.entries.size(), index == 3 ? 8 : 4) << "playlist " << index;
      }
    }
  }

  auto list_current_entries() { return serve_playlist(name_, request_listing(), {}).entries; }

  /// The same sessions, but nobody lists the stream between the last one's start and its end.
  ServedPlaylist reload_after_unlisted_resumption() {
    ServedPlaylist playlist;
    for (uint32_t attempt = 1; attempt <= 4; ++attempt) {
      open_session(attempt);
      for (int count = 0; attempt == 1 && count < 4; ++count) {
        send_second(/*is_live_lost=*/false);
      }
      playlist = serve_playlist(name_, request_listing(), {});
      for (int count = 0; attempt == 4 && count < 4; ++count) {
        send_second(/*is_live_lost=*/false);
      }
      is_session_open_ = false;
      simulation_.submit_command(edge_, ClosePublisher{publisher_, /*ends_stream=*/false});
      pass_time(20s);
      request_listing();
      pass_time(30s);
      request_listing();
    }
    return serve_playlist(name_, request_listing(), {}, playlist.format);
  }

 private:
  void run_broadcast() {
    ticket_.clear();
    backlog_.clear();
    next_index_ = 0;
    for (uint32_t attempt = 1; attempt <= 3; ++attempt) {
      open_session(attempt);
      for (Duration rest = script_.draw_duration(3s, 12s); rest > 0s; rest -= 1s) {
        send_second(/*is_live_lost=*/script_.draw_chance(15));
      }
      const bool ends_stream = attempt == 3 && script_.draw_chance(50);
      while (ends_stream && !backlog_.empty()) {
        send_second(/*is_live_lost=*/false);
      }
      pass_time(1s);
      is_session_open_ = false;
      simulation_.submit_command(edge_, ClosePublisher{publisher_, ends_stream});
      // The outage is within the orphan timeout, beyond it, or beyond the seal.
      const Duration outage = script_.draw_element(std::vector{4s, 16s, 50s});
      // A playlist that has missed an earlier end learns of it during the session before.
      is_outage_short_ = attempt < 3 && outage < 40s;
      pass_time(outage);
      is_outage_short_ = false;
      for (Duration rest = outage; rest > 0s; rest -= 8s) {
        backlog_.push_back(next_index_++);
      }
      // The publisher's buffer has overflowed.
      if (script_.draw_chance(25)) {
        backlog_.pop_front();
      }
    }
  }

  void open_session(uint32_t attempt) {
    edge_ = draw_node(script_);
    publisher_ = PublisherId{std::to_underlying(publisher_) + 1};
    if (ticket_.empty()) {
      simulation_.submit_command(edge_, RequestTicket{publisher_, name_});
      simulation_.run_for(500ms);
    }
    simulation_.submit_command(
        edge_, ClaimStream{publisher_, name_, ticket_, attempt, {.has_client_segments = true}});
    simulation_.run_for(500ms);
    ASSERT_TRUE(is_session_open_);
    next_sequence_ = {};
    pass_time(script_.draw_duration(0s, 3s));
  }

  static std::array<MediaFrame, 2> create_frames(uint32_t index) {
    static const auto configuration =
        std::make_shared<const CodecConfiguration>(CodecConfiguration{Codec::av1});
    return {{{.is_keyframe = true,
              .decode_time = 1s * index,
              .configuration = configuration,
              .payload = SharedBytes(Bytes(20))},
             {.decode_time = 1s * index + 500ms,
              .configuration = configuration,
              .payload = SharedBytes(Bytes(10))}}};
  }

  /// Sends one live segment, and at times the oldest one of the backlog.
  void send_second(bool is_live_lost) {
    const uint32_t index = next_index_++;
    if (is_live_lost) {
      backlog_.push_back(index);
    } else {
      stored_ids_.insert(get_segment_id(index));
      for (const MediaFrame& media : create_frames(index)) {
        simulation_.submit_command(
            edge_, PublishFrame{.publisher = publisher_,
                                .sequence = std::exchange(next_sequence_, next_sequence_ + 1),
                                .ingest_time = simulation_.get_node_time(edge_),
                                .media = media,
                                .segment = {{index, media.is_keyframe, !media.is_keyframe,
                                             backlog_.empty() ? index : backlog_.front()}}});
      }
    }
    if (!backlog_.empty() && script_.draw_chance(70)) {
      SegmentBuilder builder;
      for (const MediaFrame& media : create_frames(backlog_.front())) {
        ASSERT_TRUE(builder.try_add_frame(media));
      }
      const SegmentId id = get_segment_id(backlog_.front());
      simulation_.submit_command(edge_,
                                 UploadSegment{publisher_, id.index, builder.encode_segment(id)});
      stored_ids_.insert(id);
      backlog_.pop_front();
    }
    pass_time(1s);
  }

  [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
    return {name_.get_id(), epoch_.generation, epoch_.start_nonce, index};
  }

  static NodeId draw_node(RandomSource& random) {
    return {static_cast<SiteId>(random.draw_index(reader_site_count)), 0};
  }

  void pass_time(Duration duration) {
    const Duration end_time = simulation_.get_time() + duration;
    while (has_readers_ && simulation_.get_time() + 900ms < end_time) {
      const Duration next_time = simulation_.get_time() + 900ms;
      if (reader_random_.draw_chance(60)) {
        read_playlists();
      }
      simulation_.run_until(next_time);
    }
    simulation_.run_until(end_time);
  }

  SegmentsListed request_listing() {
    simulation_.submit_command(draw_node(reader_random_), ListSegments{{}, name_});
    while (!listing_) {
      simulation_.run_for(10ms);
    }
    EXPECT_TRUE(listing_->segments && !listing_->unavailability);
    return *std::exchange(listing_, std::nullopt);
  }

  /// Reloads the open playlists, and may open another.
  void read_playlists() {
    const SegmentsListed listing = request_listing();
    // A listing can learn of a trim from a store, after it has read the order.
    SegmentId first_id = listing.trim_point;
    for (const TimelineEntry& entry : listing.timeline) {
      if (SegmentId id = entry.info.id; entry.state == SegmentState::deleted) {
        ++id.index;
        first_id = std::max(first_id, id);
      }
    }
    for (ServedPlaylist& previous : open_playlists_) {
      ServedPlaylist next = serve_playlist(name_, listing, previous.generations, previous.format);
      if (next.is_gone) {
        continue;
      }
      trimmed_entry_count_ += std::erase_if(previous.entries, [&](const auto& entry) {
        return parse_entry_id(entry.second) < first_id &&
               (next.entries.empty() || entry.first < next.entries.begin()->first);
      });
      ASSERT_THAT(previous.entries, testing::IsSubsetOf(next.entries));
      // Only a later broadcast continues a playlist that has ended.
      if (previous.has_ended && previous.generations.last != GenerationRange().last &&
          !previous.entries.empty()) {
        ASSERT_TRUE(next.has_ended && next.entries == previous.entries);
      }
      ASSERT_FALSE(next.has_ended && !previous.has_ended && is_outage_short_ &&
                   previous.generations.last == epoch_.generation && !next.entries.empty())
          << "a short outage has ended a playlist";
      previous = std::move(next);
    }
    const GenerationRange generations = reader_random_.draw_chance(50)
                                            ? GenerationRange()
                                            : GenerationRange{epoch_.generation, epoch_.generation};
    const ServedPlaylist playlist = serve_playlist(name_, listing, generations);
    if (!playlist.entries.empty()) {
      ASSERT_FALSE(is_session_open_ && playlist.has_ended) << "a running broadcast is finished";
      expect_id_order(playlist);
      if (!playlist.has_ended && reader_random_.draw_chance(20)) {
        open_playlists_.push_back(playlist);
      }
    }
  }

  [[nodiscard]] SegmentId parse_entry_id(const std::string& entry) const {
    const size_t offset = entry.rfind(' ') + 1;
    return parse_segment_id(name_.get_id(), entry.substr(offset, entry.find('.', offset) - offset))
        .value();
  }

  void expect_id_order(const ServedPlaylist& playlist) const {
    std::optional<SegmentId> previous_id;
    for (const auto& [number, entry] : playlist.entries) {
      const SegmentId id = parse_entry_id(entry);
      ASSERT_TRUE(std::exchange(previous_id, id) < id) << entry;
    }
  }

  void expect_stored_segments(const ServedPlaylist& playlist) const {
    expect_id_order(playlist);
    std::set<SegmentId> ids;
    for (const auto& [number, entry] : playlist.entries) {
      if (!entry.contains("gap=1")) {
        ids.insert(parse_entry_id(entry));
      }
    }
    EXPECT_TRUE(ids == stored_ids_) << ids.size() << " of " << stored_ids_.size();
  }

  void handle_core_event(NodeId /*node*/, const CoreEvent& event) override {
    if (const auto* issued = std::get_if<TicketIssued>(&event)) {
      ticket_ = issued->ticket;
    } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
      epoch_ = accepted->epoch;
      start_nonces_.insert(epoch_.start_nonce);
      is_session_open_ = true;
    } else if (const auto* listed = std::get_if<SegmentsListed>(&event)) {
      listing_ = *listed;
    }
  }

  const StreamName name_ = StreamName::parse("r0.show").value();
  Simulation simulation_;
  RandomSource script_;
  RandomSource reader_random_;
  bool has_readers_;

  NodeId edge_;
  PublisherId publisher_{};
  Bytes ticket_;
  Epoch epoch_;
  bool is_session_open_ = false;
  bool is_outage_short_ = false;
  FrameSequence next_sequence_;
  uint32_t next_index_ = 0;
  std::deque<uint32_t> backlog_;
  std::set<SegmentId> stored_ids_;
  std::set<uint64_t> start_nonces_;

  std::optional<SegmentsListed> listing_;
  std::vector<ServedPlaylist> open_playlists_;
  size_t trimmed_entry_count_ = 0;
};

class ReaderIndependenceTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ReaderIndependenceTest, ReadersChangeNoFinishedPlaylist) {
  spdlog::set_level(spdlog::level::off);
  const std::vector<std::string> expected =
      OutageRun(GetParam(), /*has_readers=*/false).list_final_entries();
  EXPECT_EQ(OutageRun(GetParam(), /*has_readers=*/true).list_final_entries(), expected);
}

TEST_P(ReaderIndependenceTest, RetentionChangesNoRemainingEntryOfAReloadedPlaylist) {
  spdlog::set_level(spdlog::level::off);
  OutageRun run(GetParam(), /*has_readers=*/true,
                /*retention_age=*/GetParam() % 2 == 0 ? 30s : 70s);
  run.run_broadcasts(4);
  EXPECT_GT(run.get_trimmed_entry_count(), 0);
}

TEST_P(ReaderIndependenceTest, SealEndsAPlaylistWhoseResumptionHasStoredNoSegment) {
  spdlog::set_level(spdlog::level::off);
  OutageRun run(GetParam(), /*has_readers=*/GetParam() % 2 == 0);
  run.expect_each_seal_to_end_its_playlists();
}

TEST(UnlistedResumptionTest, KnownIssuePlaylistHasTheWholeResumption) {
  spdlog::set_level(spdlog::level::off);
  OutageRun run(/*seed=*/1, /*has_readers=*/false);
  const ServedPlaylist playlist = run.reload_after_unlisted_resumption();
  EXPECT_TRUE(playlist.has_ended);
  EXPECT_EQ(run.list_current_entries().size(), 8);
  expect_known_issue([&] { EXPECT_EQ(playlist.entries.size(), 8); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReaderIndependenceTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace zephyr
