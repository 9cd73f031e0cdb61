#include "protocols/hls/hls_playlist.h"

#include <gmock/gmock.h>

#include <sstream>

#include "known_issue.h"
#include "protocols/hls/hls_test_recording.h"
#include "wire/replay_cursor.h"

namespace zephyr {
namespace {

using testing::HasSubstr;
using testing::Not;

/// What RFC 8216, 6.2.1 forbids a server to change, and the tags that may change.
struct ParsedPlaylist {
  explicit ParsedPlaylist(const std::string& text) {
    int media_sequence = 0;
    int discontinuity_sequence = 0;
    std::istringstream lines(text);
    for (std::string line, url; std::getline(lines, line);) {
      const std::string value = line.substr(line.find(':') + 1);
      if (line.starts_with("#EXT-X-TARGETDURATION")) {
        target_duration_s = std::stoi(value);
      } else if (line.starts_with("#EXT-X-MEDIA-SEQUENCE")) {
        media_sequence = std::stoi(value);
      } else if (line.starts_with("#EXT-X-DISCONTINUITY-SEQUENCE")) {
        discontinuity_sequence = std::stoi(value);
      } else if (line == "#EXT-X-DISCONTINUITY") {
        ++discontinuity_sequence;
      } else if (line == "#EXT-X-GAP") {
        gap_numbers.push_back(media_sequence);
      } else if (line.starts_with("#EXTINF") && std::getline(lines, url)) {
        EXPECT_LE(std::lround(std::stod(value)), target_duration_s) << line;
        entries[media_sequence++] = fmt::format("{} {} {}", discontinuity_sequence, value, url);
      }
    }
  }

  int target_duration_s = 0;
  /// The discontinuity sequence number, the duration and the URL, by media sequence number.
  std::map<int, std::string> entries;
  std::vector<int> gap_numbers;
};

/// Returns the options that a player's reloads have after a request for the running `timeline`.
HlsPlaylistOptions open_playlist(std::span<const TimelineEntry> timeline,
                                 const HlsPlayer& player = {}, GenerationRange generations = {}) {
  const HlsFormat format =
      select_hls_format({.timeline = timeline, .generations = generations, .is_running = true},
                        player)
          .value();
  return {parse_hls_format({}, encode_hls_format(format)).value(), player, true};
}

/// Returns the running recording once the first `trimmed_count` entries have been trimmed.
HlsRecording trim_recording(std::span<const TimelineEntry> timeline, size_t trimmed_count) {
  std::string cursor;
  advance_replay_cursor(cursor, timeline.first(trimmed_count), {}, {.generation = UINT64_MAX});
  return {timeline.subspan(trimmed_count),
          parse_replay_cursors({}, cursor).value().front().joined_state,
          {},
          true};
}

ParsedPlaylist reload_playlist(const HlsPlaylistOptions& options,
                               std::span<const TimelineEntry> timeline, size_t trimmed_count = 0) {
  return ParsedPlaylist(format_hls_playlist(trim_recording(timeline, trimmed_count), options));
}

Result<std::string> format_finished_playlist(std::span<const TimelineEntry> timeline,
                                             std::string_view user_agent = "") {
  const HlsPlayer player = parse_hls_player(user_agent);
  const Result<HlsFormat> format = select_hls_format({timeline}, player);
  if (!format) {
    return std::unexpected(format.error());
  }
  return format_hls_playlist({timeline}, {*format, player});
}

TEST(HlsPlaylistTest, EveryLaterPlaylistExtendsEveryEarlierOne) {
  size_t compared_count = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<TimelineEntry> timeline = create_random_timeline(seed, 120);
    size_t end = 4 + random() % 30;
    // Half of the players select the running broadcast and later ones, as a grant does.
    const uint64_t generation =
        std::ranges::max(std::span(timeline).first(end), {}, [](auto& entry) {
          return entry.info.id.generation;
        }).info.id.generation;
    const GenerationRange generations{seed % 2 == 0 ? 0 : generation};
    if (seed % 2 != 0) {
      std::erase_if(timeline, [](const TimelineEntry& entry) { return entry.is_late; });
    }
    const HlsPlayer player{.seeks_in_mp4 = random() % 4 != 0,
                           .plays_mp3_from_mp4 = random() % 2 == 0};
    const auto format =
        select_hls_format({std::span(timeline).first(end), {}, generations, true}, player);
    if (!format) {
      continue;
    }
    const HlsPlaylistOptions options{*format, player, true};
    std::map<int, std::string> served_entries;
    int first_number = 0;
    for (size_t trimmed_count = 0; end <= timeline.size(); ++end) {
      trimmed_count += random() % 8 == 0 ? random() % (end - trimmed_count) : 0;
      if (TimelineEntry& entry = timeline[random() % end]; entry.info.media_info) {
        entry.state = random() % 4 == 0 ? SegmentState::lost : SegmentState::complete;
      }
      HlsRecording recording = trim_recording(std::span(timeline).first(end), trimmed_count);
      recording.generations = generations;
      recording.is_running = end < timeline.size();
      const ParsedPlaylist playlist(format_hls_playlist(recording, options));
      if (playlist.entries.empty()) {
        continue;
      }
      ASSERT_EQ(playlist.target_duration_s, target_durations[format->target_index].count());
      ASSERT_GE(playlist.entries.begin()->first, first_number);
      first_number = playlist.entries.begin()->first;
      for (const auto& [number, entry] : playlist.entries) {
        const auto [served, is_new] = served_entries.emplace(number, entry);
        ASSERT_EQ(entry, served->second) << "number " << number << " of " << end << " segments";
        compared_count += is_new ? 0 : 1;
      }
      ASSERT_EQ(playlist.entries.rbegin()->first, served_entries.rbegin()->first);
    }
  }
  EXPECT_GT(compared_count, 50'000);
}

TEST(HlsPlaylistTest, TextOnlyGrowsWithoutTrimOrLoss) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 60);
    const HlsPlaylistOptions options = open_playlist(std::span(timeline).first(10));
    const std::string last_text = format_hls_playlist({timeline}, options);
    for (size_t count = 10; count <= timeline.size(); ++count) {
      const std::string text =
          format_hls_playlist(trim_recording(std::span(timeline).first(count), 0), options);
      ASSERT_THAT(text, Not(HasSubstr("ENDLIST")));
      ASSERT_THAT(last_text, testing::StartsWith(text)) << seed;
    }
  }
}

TEST(HlsPlaylistTest, LaterMediaChangesNoEntryOfASelectedBroadcast) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 100);
    const auto end = std::ranges::find_if(timeline, [](const TimelineEntry& entry) {
      return entry.is_late || entry.info.id.generation > 1;
    });
    HlsPlaylistOptions options = open_playlist(timeline, {.ends_in_gap = true});
    const std::string sealed = format_hls_playlist({{timeline.begin(), end}, {}, {1, 1}}, options);
    ASSERT_EQ(format_hls_playlist({timeline, {}, {1, 1}}, options), sealed) << seed;
    options.is_reloaded = false;
    const ParsedPlaylist later(format_hls_playlist({timeline, {}, {1, 1}}, options));
    ASSERT_THAT(ParsedPlaylist(sealed).entries, testing::IsSubsetOf(later.entries)) << seed;
    ASSERT_EQ(later.entries.size() > ParsedPlaylist(sealed).entries.size(),
              std::ranges::any_of(timeline, &TimelineEntry::is_late));
  }
}

TEST(HlsPlaylistTest, LaterBroadcastChangesNoEntryOfAnEndedReloadedPlaylist) {
  size_t compared_count = 0;
  for (uint32_t seed = 0; seed < 50; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 100);
    const HlsPlaylistOptions options = open_playlist(timeline, {.ends_in_gap = true});
    const ParsedPlaylist later(format_hls_playlist({timeline}, options));
    for (size_t count = 1; count < timeline.size(); ++count) {
      if (timeline[count].info.id.generation != timeline[count - 1].info.id.generation) {
        const ParsedPlaylist ended(
            format_hls_playlist({std::span(timeline).first(count)}, options));
        ASSERT_THAT(ended.entries, testing::IsSubsetOf(later.entries)) << seed;
        ++compared_count;
      }
    }
  }
  EXPECT_GT(compared_count, 50);
}

TEST(HlsPlaylistTest, NumbersOutlastTheLossOfAllButTheOldestSegment) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistOptions options = open_playlist(recording.get_timeline());
  recording.add_frames(24s, true, true);
  std::vector<TimelineEntry> timeline = recording.get_timeline();
  const ParsedPlaylist expected = reload_playlist(options, timeline);
  for (TimelineEntry& entry : std::span(timeline).subspan(1, 7)) {
    entry.state = SegmentState::lost;
  }
  const ParsedPlaylist playlist = reload_playlist(options, timeline);
  EXPECT_EQ(playlist.entries, expected.entries);
  EXPECT_THAT(playlist.gap_numbers, testing::ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(expected.gap_numbers, testing::IsEmpty());
}

TEST(HlsPlaylistTest, EntriesOutlastTheSourceOfTheirFiller) {
  Recording recording;
  recording.start_session();
  recording.add_frames(4s, true, true);
  recording.add_frames(10s, true, false);
  recording.add_frames(8s, true, true);
  const std::vector<TimelineEntry> timeline = recording.get_timeline();
  const HlsPlaylistOptions options = open_playlist(timeline);
  auto expected = reload_playlist(options, timeline).entries;
  expected.erase(expected.begin(), expected.find(2));
  EXPECT_EQ(reload_playlist(options, timeline, 2).entries, expected);
}

TEST(HlsPlaylistTest, TargetDurationOutlastsALongerSegment) {
  Recording recording;
  recording.add_frames(10s, true, true);
  const HlsPlaylistOptions options = open_playlist(recording.get_timeline());
  const int expected_s = reload_playlist(options, recording.get_timeline()).target_duration_s;
  // The keyframe interval rises from 2 s to 5 s, and then to 50 s.
  for (const int keyframe_interval : {125, 1250}) {
    recording.add_frames(3 * keyframe_interval * frame_interval, true, true, keyframe_interval);
    EXPECT_EQ(reload_playlist(options, recording.get_timeline()).target_duration_s, expected_s);
  }
}

TEST(HlsPlaylistTest, TargetDurationFitsTheTypicalEntry) {
  Recording recording;
  recording.add_frames(10s, true, true);
  recording.time += 50s;
  recording.add_frames(10s, true, true);
  EXPECT_EQ(target_durations[open_playlist(recording.get_timeline()).format.target_index], 10s);
  recording = {};
  recording.add_frames(100s, true, true, 750);
  EXPECT_EQ(target_durations[open_playlist(recording.get_timeline()).format.target_index], 40s);
}

/// Returns one broadcast of one segment for each of `audio_codecs`.
std::vector<TimelineEntry> list_broadcasts(Codec video_codec,
                                           const std::vector<Codec>& audio_codecs) {
  std::vector<SegmentInfo> segments;
  for (const Codec audio_codec : audio_codecs) {
    const MediaInfo info{{{0s, 2'000'000, 0, video_codec, KeyframePosition::first},
                          {0s, 2'000'000, 0, audio_codec}}};
    segments.push_back({.id = {.generation = segments.size() + 1}, .media_info = info});
  }
  return create_timeline(segments);
}

TEST(HlsPlaylistTest, OlderFfmpegGetsTransportStream) {
  const auto timeline = list_broadcasts(Codec::h264, {Codec::aac, Codec::aac});
  EXPECT_THAT(format_finished_playlist(timeline, "Lavf/59.27.100").value(), HasSubstr(".ts?"));
  EXPECT_TRUE(
      open_playlist(timeline, parse_hls_player("Lavf/61.7.100")).format.is_transport_stream);
  for (const char* user_agent : {"Lavf/62.3.100", "Mozilla/5.0", ""}) {
    EXPECT_THAT(format_finished_playlist(timeline, user_agent).value(), HasSubstr(".m4s?"));
  }
  EXPECT_THAT(
      format_finished_playlist(list_broadcasts(Codec::av1, {Codec::aac}), "Lavf/59.27.100").value(),
      HasSubstr(".m4s?"));
}

TEST(HlsPlaylistTest, BrowserGetsNoMp3InMp4) {
  for (const Codec codec : {Codec::aac, Codec::opus}) {
    EXPECT_THAT(format_finished_playlist(list_broadcasts(Codec::h264, {Codec::mp3, codec})).value(),
                testing::AllOf(HasSubstr("video=1-0000000000000000-0&audio=2-0000000000000000-0"),
                               HasSubstr("MP3 audio is omitted")));
  }
  const auto timeline = list_broadcasts(Codec::av1, {Codec::mp3});
  EXPECT_THAT(format_finished_playlist(timeline).value(), Not(HasSubstr("audio=")));
  EXPECT_THAT(format_finished_playlist(timeline, "Lavf/59.27.100").value(), HasSubstr("audio="));
  EXPECT_THAT(format_finished_playlist(list_broadcasts(Codec::h264, {Codec::mp3})).value(),
              HasSubstr("audio="));
}

/// Returns the generation that supplies the audio of a third broadcast, to a player that opened the
/// playlist during two broadcasts with MP3.
uint64_t find_audio_generation_after_mp3(Codec codec, std::string_view user_agent) {
  const auto timeline = list_broadcasts(Codec::h264, {Codec::mp3, Codec::mp3, codec});
  const HlsPlaylistOptions options =
      open_playlist(std::span(timeline).first(2), parse_hls_player(user_agent));
  const std::string entry = ParsedPlaylist(format_hls_playlist({timeline}, options)).entries.at(2);
  return parse_segment_plan(timeline[2].info.id, entry)
      .value()
      .tracks.audio.value()
      .source.generation;
}

TEST(HlsPlaylistTest, ReloadedTransportStreamKeepsItsAudioCodecForBrowsers) {
  for (const Codec codec : {Codec::aac, Codec::opus}) {
    EXPECT_EQ(find_audio_generation_after_mp3(codec, ""), 2);
    EXPECT_EQ(find_audio_generation_after_mp3(codec, "Lavf/59.27.100"), 3);
  }
}

TEST(HlsPlaylistTest, KnownIssueBrowserGetsAudioAfterPinnedMp3) {
  const uint64_t generation = find_audio_generation_after_mp3(Codec::aac, "");
  expect_known_issue([&] { EXPECT_EQ(generation, 3); });
}

TEST(HlsPlaylistTest, LaterBroadcastChangesNoEntryAtTheOriginalUrl) {
  const auto timeline = list_broadcasts(Codec::h264, {Codec::aac, Codec::aac});
  for (const char* user_agent : {"", "Mozilla/5.0", "Lavf/59.27.100", "Lavf/62.3.100"}) {
    const ParsedPlaylist ended(
        format_finished_playlist(std::span(timeline).first(1), user_agent).value());
    const ParsedPlaylist later(format_finished_playlist(timeline, user_agent).value());
    EXPECT_EQ(later.entries.at(0), ended.entries.at(0)) << user_agent;
  }
}

TEST(HlsPlaylistTest, NeitherALaterPartNorATrimChangesAnEntryAtTheOriginalUrl) {
  size_t compared_count = 0;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 100);
    HlsPlaylistOptions options =
        open_playlist(timeline, {.ends_in_gap = true, .needs_aligned_tracks = seed % 2 == 0});
    options.is_reloaded = false;
    const ParsedPlaylist later(format_hls_playlist({timeline}, options));
    for (size_t count = 1; count < timeline.size(); ++count) {
      if (timeline[count].info.id.generation != timeline[count - 1].info.id.generation) {
        const ParsedPlaylist ended(
            format_hls_playlist({std::span(timeline).first(count)}, options));
        ASSERT_THAT(ended.entries, testing::IsSubsetOf(later.entries)) << seed;
        HlsRecording trimmed = trim_recording(timeline, count);
        trimmed.is_running = false;
        ASSERT_THAT(ParsedPlaylist(format_hls_playlist(trimmed, options)).entries,
                    testing::IsSubsetOf(later.entries))
            << seed;
        ++compared_count;
      }
    }
  }
  EXPECT_GT(compared_count, 100);
}

TEST(HlsPlaylistTest, AudioAndDurationsCoverTheSpacingInEitherEntry) {
  const auto timeline = list_broadcasts(Codec::h264, {Codec::aac, Codec::aac});
  for (const PartSpacing spacing : {PartSpacing::leading, PartSpacing::between_broadcasts}) {
    std::vector<JoinedEntry> entries;
    visit_hls_entries(
        {timeline}, AudioSelection::all,
        [&](const JoinedEntry& entry, auto) { entries.push_back(entry); }, spacing);
    ASSERT_EQ(entries.size(), 2);
    EXPECT_EQ(entries[1].start_times.audio, entries[0].end_times.audio);
    EXPECT_EQ(entries[0].duration + entries[1].duration, 4100ms);
  }
}

// hls.js needs the spacing in the entry before the discontinuity.
TEST(HlsPlaylistTest, KnownIssueBrowserBehindAProxyGetsTheSpacingOfABrowser) {
  const auto timeline = list_broadcasts(Codec::h264, {Codec::aac, Codec::aac});
  const ParsedPlaylist direct(format_finished_playlist(timeline, "Mozilla/5.0").value());
  const ParsedPlaylist proxied(format_finished_playlist(timeline, "Amazon CloudFront").value());
  expect_known_issue([&] { EXPECT_EQ(proxied.entries.at(0), direct.entries.at(0)); });
}

TEST(HlsPlaylistTest, RefusesInvalidFormat) {
  for (const char* text : {"", "mp4,10,", "flv,10,,", "mp4,11,,", "mp4,10,x,",
                           "mp4,10,1-000000000000000a-0.0.0,", "ts,10,,1-000000000000000a-0.x.0"}) {
    EXPECT_FALSE(parse_hls_format({}, text)) << text;
  }
}

TEST(HlsPlaylistTest, MarksMissingIndexesAndNewStartsAsDiscontinuities) {
  const auto timeline = create_timeline({{{{}, 1, 10, 0}, 2s},
                                         {{{}, 1, 10, 1}, 2040ms},
                                         {{{}, 1, 10, 3}, 2s},
                                         {{{}, 2, 10, 4}, 500ms}});
  EXPECT_THAT(format_finished_playlist(timeline).value(),
              testing::EndsWith("#EXTINF:2.000,\n1-000000000000000a-0.ts\n"
                                "#EXTINF:2.040,\n1-000000000000000a-1.ts\n"
                                "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n1-000000000000000a-3.ts\n"
                                "#EXT-X-DISCONTINUITY\n#EXTINF:0.500,\n2-000000000000000a-4.ts\n"
                                "#EXT-X-ENDLIST\n"));
}

TEST(HlsPlaylistTest, PercentEncodesToken) {
  const std::vector<TimelineEntry> timeline(1);
  EXPECT_THAT(format_hls_playlist({timeline},
                                  {.format = {.is_transport_stream = true}, .grant = "a.b\n#c"}),
              HasSubstr(".ts?token=a.b%0A%23c\n"));
}

TEST(HlsPlaylistTest, NamesSupportedCodecs) {
  EXPECT_THAT(
      format_finished_playlist(list_broadcasts(Codec::opaque, {Codec::opaque})).error().message,
      HasSubstr("HEVC, AV1"));
}

}  // namespace
}  // namespace zephyr
