#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "known_issue.h"
#include "media/audio_format.h"
#include "media/opus_format.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_playlist_gaps.h"
#include "protocols/hls/hls_timeline.h"
#include "protocols/hls/hls_transport_stream.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr Duration frame_interval = 40ms;

MediaFrame make_audio_frame(Codec codec, Bytes record) {
  return {.track = Track::audio,
          .is_keyframe = true,
          .configuration = std::make_shared<const CodecConfiguration>(
              CodecConfiguration{.audio_codec = codec, .audio_record = std::move(record)}),
          .payload = SharedBytes(Bytes(100, 1))};
}

Result<Bytes> mux_audio(std::vector<MediaFrame> frames) {
  return mux_transport_stream(interleave_for_transport_stream({.audio = {std::move(frames)}}));
}

/// Cuts frames of H.264 and AAC into stored segments, at keyframes and after 6 s.
class Recording {
 public:
  void add_frames(Duration duration, bool has_video, bool has_audio, int keyframe_interval = 50) {
    for (const Duration end_time = time + duration; time < end_time; time += frame_interval) {
      const bool is_keyframe = has_video && video_frame_count % keyframe_interval == 0;
      if (is_keyframe || (!open_frames_.empty() &&
                          std::chrono::abs(time - open_frames_.front().decode_time) >= 6s)) {
        close_segment();
      }
      if (has_video) {
        add_frame({.is_keyframe = is_keyframe}, {0, 0, 0, 1, 0x65}, video_frame_count++);
      }
      if (has_audio) {
        add_frame({.track = Track::audio}, {1}, audio_frame_count++);
      }
    }
  }

  void start_session() {
    close_segment();
    next_id_ = {.generation = next_id_.generation + 1};
    time = 0s;
  }

  void close_segment() {
    if (!open_frames_.empty()) {
      segments.push_back({.id = next_id_, .media_info = compute_media_info(open_frames_)});
      frames[next_id_] = normalize_segment_frames(std::exchange(open_frames_, {}));
      ++next_id_.index;
    }
  }

  Duration time{};
  int video_frame_count = 0;
  int audio_frame_count = 0;
  std::vector<SegmentInfo> segments;
  StoredFrames frames;

 private:
  void add_frame(MediaFrame frame, Bytes payload, int number) {
    static const auto configuration = std::make_shared<const CodecConfiguration>(
        CodecConfiguration{Codec::h264, {}, Codec::aac, {0x11, 0x90}});
    ByteWriter(payload).write_uint<4>(number);
    frame.decode_time = time;
    frame.configuration = configuration;
    frame.payload = SharedBytes(std::move(payload));
    open_frames_.push_back(std::move(frame));
  }

  SegmentId next_id_;
  std::vector<MediaFrame> open_frames_;
};

/// Pauses of either track or both, jumps, resets and new sessions, with a keyframe every 2 or 10 s.
Recording create_random_recording(uint32_t seed) {
  std::mt19937 random(seed);
  Recording recording;
  const int keyframe_interval = random() % 2 == 0 ? 50 : 250;
  for (int step = 0; step < 6; ++step) {
    recording.add_frames(frame_interval * keyframe_interval, true, true, keyframe_interval);
    const Duration pause = frame_interval * static_cast<int>(1 + random() % 2000);
    switch (random() % 6) {
      case 0:
        recording.add_frames(pause, false, true);
        break;
      case 1:
        recording.add_frames(3 * frame_interval * keyframe_interval, true, false,
                             keyframe_interval);
        break;
      case 2:
        recording.time += pause;
        break;
      case 3:
        recording.time += 1h;
        break;
      case 4:
        recording.time = 0s;
        break;
      default:
        recording.start_session();
    }
  }
  recording.close_segment();
  return recording;
}

TEST(HlsTimelineTest, EveryFramePlaysOnContinuousTracks) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const Recording recording = create_random_recording(seed);
    TrackMap<std::set<Bytes>> payloads;
    TrackMap<std::optional<Duration>> last_times;
    for (const HlsPlaylistEntry& entry : plan_hls_segments(recording.segments)) {
      const auto tracks = build_hls_tracks(entry.plan, recording.frames, true).value();
      ASSERT_TRUE(tracks.video.frames.at(0).is_keyframe);
      for (const Track track : all_tracks) {
        for (const MediaFrame& frame : tracks[track].frames) {
          const Duration interval = frame.decode_time - last_times[track].value_or(-1ms);
          ASSERT_GT(interval, 0s);
          ASSERT_LE(interval, track == Track::video ? 9500ms : 150ms);
          last_times[track] = frame.decode_time;
          payloads[track].insert(to_bytes(frame.payload.get_span()));
        }
      }
    }
    payloads.audio.erase(
        parse_audio_format(make_audio_frame(Codec::aac, {0x11, 0x90})).silent_frame);
    EXPECT_EQ(payloads.video.size(), recording.video_frame_count);
    EXPECT_EQ(payloads.audio.size(), recording.audio_frame_count);
  }
}

TEST(HlsTimelineTest, VideoResumesInsideGroupOfPicturesAfterLongPauses) {
  for (const Duration pause : {59s, 61s, 70s, 200s}) {
    Recording recording;
    for (int count = 0; count < 3; ++count) {
      recording.add_frames(3s, true, true, 250);
      recording.add_frames(pause, false, true);
    }
    recording.add_frames(3s, true, true, 250);
    recording.close_segment();
    std::set<uint64_t> numbers;
    uint64_t last_number = 0;
    for (const HlsPlaylistEntry& entry : plan_hls_segments(recording.segments)) {
      std::string target;
      append_plan_query(entry.plan, target);
      const HlsSegmentPlan plan = parse_segment_plan(entry.plan.first_id, target).value();
      const auto tracks = build_hls_tracks(plan, recording.frames, true).value();
      for (const MediaFrame& frame : tracks.video.frames) {
        const uint64_t number = ByteReader(frame.payload.get_span().last(4)).read_uint<4>();
        ASSERT_TRUE(frame.is_keyframe || number == last_number + 1) << number;
        numbers.insert(last_number = number);
      }
    }
    EXPECT_EQ(numbers.size(), recording.video_frame_count) << pause.count();
  }
}

TEST(HlsTimelineTest, TracksMeetAtOneTimeBetweenSessions) {
  for (const Duration composition_offset : {0ms, 80ms, 300ms}) {
    Recording recording;
    for (int session = 0; session < 2; ++session) {
      recording.add_frames(frame_interval, false, true);
      recording.add_frames(2s, true, true);
      recording.start_session();
    }
    for (auto& [id, frames] : recording.frames) {
      for (MediaFrame& frame : frames) {
        frame.composition_offset = frame.track == Track::video ? composition_offset : 0s;
      }
    }
    const std::vector<HlsPlaylistEntry> entries = plan_hls_segments(recording.segments);
    ASSERT_EQ(entries.size(), 2);
    const auto first = build_hls_tracks(entries[0].plan, recording.frames, true).value();
    const auto second = build_hls_tracks(entries[1].plan, recording.frames, true).value();
    const Duration time = first.audio.end_time;
    EXPECT_EQ(first.video.end_time + first.video.frames.back().composition_offset, time);
    for (const Track track : all_tracks) {
      EXPECT_EQ(second[track].frames.front().decode_time, time);
      EXPECT_EQ(second[track].frames.front().composition_offset, 0s);
    }
  }
}

TEST(HlsTimelineTest, UrlCarriesPlan) {
  for (const HlsPlaylistEntry& entry : plan_hls_segments(create_random_recording(1).segments)) {
    std::string target;
    append_plan_query(entry.plan, target);
    EXPECT_EQ(parse_segment_plan(entry.plan.first_id, target).value(), entry.plan);
  }
  for (const char* target :
       {"?start=-1", "?start=0&video=2,1", "?audio=0,1", "?references=0", "?references=0,0",
        "?start=0&audio=0,1,x", "?start=99999999999999999"}) {
    EXPECT_THAT(parse_segment_plan({}, target).error().message, HasSubstr("is invalid")) << target;
  }
}

TEST(HlsTimelineTest, VideoWithoutSecondKeyframeContinuesInBoundedSegments) {
  Recording recording;
  recording.add_frames(150s, true, true, INT32_MAX);
  recording.close_segment();
  const std::vector<HlsPlaylistEntry> entries = plan_hls_segments(recording.segments);
  ASSERT_EQ(entries.size(), 2);
  size_t frame_count = 0;
  for (const HlsPlaylistEntry& entry : entries) {
    frame_count += build_hls_tracks(entry.plan, recording.frames, true)->video.frames.size();
  }
  EXPECT_EQ(frame_count, recording.video_frame_count);
}

TEST(HlsPlaylistTest, RunningPlaylistIsPrefixOfLaterOnes) {
  const auto format_entries = [](std::span<const SegmentInfo> segments) {
    const std::string playlist = format_hls_playlist(segments, true, "").value();
    EXPECT_THAT(playlist, Not(HasSubstr("ENDLIST")));
    return playlist.substr(std::min(playlist.find("#EXT-X-MEDIA-SEQUENCE"), playlist.size()));
  };
  for (uint32_t seed = 0; seed < 10; ++seed) {
    const std::vector<SegmentInfo> segments = create_random_recording(seed).segments;
    const std::string entries = format_entries(segments);
    for (size_t count = 1; count < segments.size(); ++count) {
      ASSERT_THAT(entries, testing::StartsWith(format_entries(std::span(segments).first(count))));
    }
  }
}

/// Returns each entry's discontinuity sequence number, duration and URL by media sequence number.
std::map<int, std::string> parse_entries(const std::string& playlist) {
  std::map<int, std::string> entries;
  int media_sequence = 0;
  int discontinuity_sequence = 0;
  std::istringstream lines(playlist);
  for (std::string line, url; std::getline(lines, line);) {
    const std::string value = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE")) {
      media_sequence = std::stoi(value);
    } else if (line.starts_with("#EXT-X-DISCONTINUITY-SEQUENCE")) {
      discontinuity_sequence = std::stoi(value);
    } else if (line == "#EXT-X-DISCONTINUITY") {
      ++discontinuity_sequence;
    } else if (line.starts_with("#EXTINF") && std::getline(lines, url)) {
      entries[media_sequence++] = fmt::format("{} {} {}", discontinuity_sequence, value, url);
    }
  }
  return entries;
}

TEST(HlsPlaylistTest, PinnedEntriesOutlastNewTrackAndAudioFormat) {
  for (const bool starts_with_audio : {false, true}) {
    Recording recording;
    recording.add_frames(9s, true, starts_with_audio);
    const auto pin = create_playlist_pin(recording.segments);
    const std::string first = format_hls_playlist(recording.segments, true, "", pin).value();
    recording.add_frames(9s, true, true);
    ++recording.segments.back().media_info.value().audio.record_checksum;
    for (const bool is_running : {true, false}) {
      EXPECT_THAT(format_hls_playlist(recording.segments, is_running, "", pin).value(),
                  testing::StartsWith(first));
    }
  }
}

TEST(HlsPlaylistTest, PinnedEntriesOutlastDeletionOfEarlierSegments) {
  Recording recording;
  for (int session = 0; session < 3; ++session) {
    recording.add_frames(30s, true, true, 250);
    recording.time += 1h;
    recording.add_frames(20s, true, true, 250);
    recording.start_session();
  }
  const std::span segments(recording.segments);
  const auto pin =
      parse_playlist_pin({}, format_playlist_pin(create_playlist_pin(segments).value()));
  const auto expected = parse_entries(format_hls_playlist(segments, true, "", pin).value());
  for (size_t count = 1; count + 6 < segments.size(); ++count) {
    const auto entries =
        parse_entries(format_hls_playlist(segments.subspan(count), true, "", pin).value());
    ASSERT_FALSE(entries.empty());
    ASSERT_THAT(entries, testing::IsSubsetOf(expected)) << count;
  }
}

/// The entries that an edge without state serves for `pin` once `[first, end)` has been deleted.
std::map<int, std::string> list_entries_after_deletion(const HlsPlaylistPin& pin,
                                                       std::vector<SegmentInfo> segments,
                                                       ptrdiff_t first, ptrdiff_t end) {
  segments.erase(segments.begin() + first, segments.begin() + end);
  remove_late_segments(pin, segments);
  return parse_entries(format_hls_playlist(segments, true, "", pin).value());
}

TEST(HlsPlaylistTest, PinnedEntriesOutlastDeletionInTheMiddle) {
  for (const int session_count : {1, 3, 20}) {
    Recording recording;
    for (int session = 0; session < session_count; ++session) {
      recording.start_session();
      recording.add_frames(6s, true, true);
    }
    recording.add_frames(10s, true, true);
    const std::vector<SegmentInfo>& segments = recording.segments;
    const HlsPlaylistPin pin = create_playlist_pin(segments).value();
    const auto expected = list_entries_after_deletion(pin, segments, 0, 0);
    ASSERT_EQ(expected.size(), segments.size() - 1);
    for (ptrdiff_t end = 1; end + 3 < std::ssize(segments); ++end) {
      for (ptrdiff_t first = std::max<ptrdiff_t>(end - 4, 0); first < end; ++first) {
        const auto entries = list_entries_after_deletion(pin, segments, first, end);
        ASSERT_THAT(entries, testing::IsSubsetOf(expected)) << first << " to " << end;
        ASSERT_EQ(std::ssize(entries), std::ssize(expected) - end - 1);
      }
    }
  }
}

/// Returns the running playlist that any edge serves for `url_pin`, and updates the shared `state`.
std::string reload_playlist(const HlsPlaylistPin& url_pin, PlaylistState& state,
                            std::vector<SegmentInfo> segments) {
  if (const auto next =
          advance_playlist_checkpoint(decode_playlist_checkpoint(url_pin, state), segments)) {
    state = encode_playlist_checkpoint(*next, state.version + 1);
  }
  const auto pin = apply_playlist_checkpoint(url_pin, decode_playlist_checkpoint(url_pin, state),
                                             true, segments);
  return format_hls_playlist(segments, true, "", pin).value();
}

TEST(HlsPlaylistTest, PinnedEntriesOutlastDeletionAfterTheAnchor) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(14s, true, true);
  PlaylistState state;
  const auto expected = parse_entries(reload_playlist(pin, state, recording.segments));
  for (const ptrdiff_t first : {5, 0}) {
    std::vector<SegmentInfo> segments = recording.segments;
    segments.erase(segments.begin() + first, segments.begin() + 6);
    EXPECT_THAT(parse_entries(reload_playlist(pin, state, segments)),
                testing::ElementsAre(*expected.rbegin()));
  }
}

TEST(HlsPlaylistTest, LossOfTheNewestSegmentsReusesNoSequenceNumber) {
  for (const int lost_count : {1, 2, 3}) {
    Recording recording;
    recording.add_frames(6s, true, true);
    const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
    recording.add_frames(14s, true, true);
    recording.start_session();
    PlaylistState state;
    ASSERT_EQ(parse_entries(reload_playlist(pin, state, recording.segments)).size(), 9);
    recording.segments.resize(10 - lost_count);
    EXPECT_EQ(parse_entries(reload_playlist(pin, state, recording.segments)).size(),
              9 - lost_count);
    recording.add_frames(8s, true, true);
    const auto entries = parse_entries(reload_playlist(pin, state, recording.segments));
    EXPECT_THAT(entries.at(9), testing::ContainsRegex("^1 .* 1-0000000000000000-0.m4s"));
    // The newest segment was in no response, so its loss removes no entry.
    EXPECT_EQ(entries.begin()->first, lost_count == 1 ? 0 : 9);
  }
}

TEST(HlsPlaylistTest, CheckpointKeepsTrackThatStartsInsideTheNewestEntry) {
  Recording recording;
  recording.add_frames(27s, true, false, 500);
  recording.add_frames(6s, true, true, 500);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  PlaylistState state;
  const std::string first_playlist = reload_playlist(pin, state, recording.segments);
  EXPECT_THAT(first_playlist, HasSubstr("audio="));
  recording.add_frames(20s, true, true, 500);
  EXPECT_THAT(reload_playlist(pin, state, recording.segments), testing::StartsWith(first_playlist));
}

TEST(HlsPlaylistTest, RunningPlaylistEndsAtItsCheckpoint) {
  Recording recording;
  recording.add_frames(8s, true, true);
  const HlsPlaylistPin url_pin = create_playlist_pin(recording.segments).value();
  const std::string expected = format_hls_playlist(recording.segments, true, "", url_pin).value();
  recording.add_frames(8s, true, true);
  const auto pin = apply_playlist_checkpoint(url_pin, decode_playlist_checkpoint(url_pin, {}), true,
                                             recording.segments);
  EXPECT_EQ(format_hls_playlist(recording.segments, true, "", pin).value(), expected);
}

TEST(HlsPlaylistTest, CheckpointOlderThanTheRetentionNumbersNoEntry) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(4s, true, true);
  PlaylistState state;
  reload_playlist(pin, state, recording.segments);
  recording.add_frames(20s, true, true);
  recording.segments.erase(recording.segments.begin(), recording.segments.begin() + 8);
  state.is_restored = true;
  EXPECT_FALSE(
      advance_playlist_checkpoint(decode_playlist_checkpoint(pin, state), recording.segments));
}

TEST(HlsPlaylistTest, KnownIssueStaleCheckpointNumbersNoEntryIfAnOlderSegmentSurvives) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(4s, true, true);
  PlaylistState state;
  reload_playlist(pin, state, recording.segments);
  recording.add_frames(20s, true, true);
  recording.segments.erase(recording.segments.begin() + 1, recording.segments.begin() + 8);
  state.is_restored = true;
  const auto successor =
      advance_playlist_checkpoint(decode_playlist_checkpoint(pin, state), recording.segments);
  expect_known_issue([&] { EXPECT_FALSE(successor); });
}

TEST(HlsPlaylistTest, RemovedEntriesDoNotReturnWithTheirStore) {
  Recording recording;
  recording.start_session();
  recording.add_frames(12s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(8s, true, true);
  PlaylistState state;
  const std::string expected =
      reload_playlist(pin, state, {recording.segments.begin() + 2, recording.segments.end()});
  EXPECT_EQ(reload_playlist(pin, state, recording.segments), expected);
}

TEST(HlsPlaylistTest, LossOfEveryServedEntryContinuesTheSequenceNumbers) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(14s, true, true);
  recording.start_session();
  PlaylistState state;
  ASSERT_EQ(parse_entries(reload_playlist(pin, state, recording.segments)).size(), 9);
  recording.add_frames(8s, true, true);
  const std::string playlist =
      reload_playlist(pin, state, {recording.segments.begin() + 10, recording.segments.end()});
  EXPECT_THAT(playlist, HasSubstr("MEDIA-SEQUENCE:9\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
  EXPECT_EQ(reload_playlist(pin, state, recording.segments), playlist);
}

TEST(HlsPlaylistTest, KnownIssueSecondStoreOutageRestoresNoRemovedEntry) {
  Recording recording;
  recording.add_frames(6s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  recording.add_frames(14s, true, true);
  recording.start_session();
  PlaylistState state;
  reload_playlist(pin, state, recording.segments);
  recording.add_frames(8s, true, true);
  const auto boundary = recording.segments.begin() + 10;
  ASSERT_THAT(reload_playlist(pin, state, {boundary, recording.segments.end()}),
              HasSubstr("MEDIA-SEQUENCE:9\n"));
  const std::string playlist = reload_playlist(pin, state, {recording.segments.begin(), boundary});
  expect_known_issue([&] { EXPECT_THAT(playlist, testing::Not(HasSubstr("MEDIA-SEQUENCE:0\n"))); });
}

TEST(HlsPlaylistTest, EntriesRemovedDuringAPauseDoNotReturnWithTheirStore) {
  for (const Duration duration_after_redirect : {0s, 8s}) {
    for (const ptrdiff_t first_lost_index : {0, 1}) {
      Recording recording;
      recording.start_session();
      recording.add_frames(16s, true, true);
      const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
      recording.add_frames(duration_after_redirect, true, true);
      PlaylistState state;
      std::vector<SegmentInfo> segments = recording.segments;
      const auto all_entries = parse_entries(reload_playlist(pin, state, segments));
      segments.erase(segments.begin() + first_lost_index, segments.begin() + 2);
      const std::string expected = reload_playlist(pin, state, segments);
      EXPECT_THAT(parse_entries(expected), testing::IsSubsetOf(all_entries));
      const uint64_t expected_version = state.version;
      EXPECT_EQ(reload_playlist(pin, state, recording.segments), expected);
      EXPECT_EQ(state.version, expected_version);
    }
  }
}

TEST(HlsPlaylistTest, KnownIssuePinnedEntriesOutlastTheSourceOfTheirFiller) {
  Recording recording;
  recording.start_session();
  recording.add_frames(4s, true, true);
  recording.add_frames(10s, true, false);
  recording.add_frames(8s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  const auto expected = list_entries_after_deletion(pin, recording.segments, 0, 0);
  const auto entries = list_entries_after_deletion(pin, recording.segments, 0, 2);
  expect_known_issue([&] { EXPECT_THAT(entries, testing::IsSubsetOf(expected)); });
}

TEST(HlsPlaylistTest, CheckpointsChangeNoPlaylistThatOnlyGrows) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::vector<SegmentInfo> segments;
    std::optional<HlsPlaylistPin> pin;
    PlaylistState state;
    const Recording recording = create_random_recording(seed);
    for (const SegmentInfo& segment : recording.segments) {
      segments.push_back(segment);
      pin = pin ? pin : create_playlist_pin(segments);
      if (pin) {
        ASSERT_EQ(reload_playlist(*pin, state, segments),
                  format_hls_playlist(segments, true, "", pin).value())
            << seed;
      }
    }
  }
}

TEST(HlsPlaylistTest, PinnedEntriesOutlastLateSegments) {
  Recording recording;
  for (int session = 0; session < 2; ++session) {
    recording.add_frames(16s, true, true);
    recording.start_session();
  }
  const std::vector<SegmentInfo>& all_segments = recording.segments;
  for (size_t late_index = 0; late_index + 2 < all_segments.size(); ++late_index) {
    std::vector<SegmentInfo> first_segments = all_segments;
    first_segments.erase(first_segments.begin() + static_cast<ptrdiff_t>(late_index));
    first_segments.pop_back();
    for (const size_t pinned_count : {size_t{2}, first_segments.size()}) {
      HlsPlaylistPin pin =
          create_playlist_pin(std::span(first_segments).first(pinned_count)).value();
      pin.gaps = parse_playlist_gaps({}, format_playlist_gaps(pin.gaps)).value();
      PlaylistState state;
      const std::string first_playlist = reload_playlist(pin, state, first_segments);
      // The URL suffices for the gaps that precede the pin.
      state = late_index < pinned_count ? PlaylistState() : state;
      const std::string later_playlist = reload_playlist(pin, state, all_segments);
      ASSERT_THAT(later_playlist, testing::StartsWith(first_playlist)) << late_index;
      ASSERT_GT(later_playlist.size(), first_playlist.size());
    }
  }
}

TEST(HlsPlaylistTest, KnownIssuePinnedTargetDurationOutlastsALongerSegment) {
  Recording recording;
  recording.add_frames(10s, true, true);
  const HlsPlaylistPin pin = create_playlist_pin(recording.segments).value();
  const auto get_target_duration_tag = [&] {
    const std::string playlist = format_hls_playlist(recording.segments, true, "", pin).value();
    const std::string rest = playlist.substr(playlist.find("#EXT-X-TARGETDURATION:"));
    return rest.substr(0, rest.find('\n'));
  };
  const std::string first_tag = get_target_duration_tag();
  // The keyframe interval rises from 2 s to 5 s.
  recording.add_frames(15s, true, true, 125);
  const std::string later_tag = get_target_duration_tag();
  expect_known_issue([&] { EXPECT_EQ(later_tag, first_tag); });
}

/// Returns one broadcast of one segment for each of `audio_codecs`.
std::vector<SegmentInfo> list_broadcasts(Codec video_codec,
                                         const std::vector<Codec>& audio_codecs) {
  std::vector<SegmentInfo> segments;
  for (const Codec audio_codec : audio_codecs) {
    const MediaInfo info{{{0s, 2'000'000, 0, video_codec, KeyframePosition::first},
                          {0s, 2'000'000, 0, audio_codec}}};
    segments.push_back({.id = {.generation = segments.size() + 1}, .media_info = info});
  }
  return segments;
}

std::string format_for_player(const std::vector<SegmentInfo>& segments,
                              std::string_view user_agent) {
  return format_hls_playlist(segments, false, "", std::nullopt, parse_hls_player(user_agent))
      .value();
}

TEST(HlsPlaylistTest, OlderFfmpegGetsTransportStream) {
  const auto segments = list_broadcasts(Codec::h264, {Codec::aac, Codec::aac});
  EXPECT_THAT(format_for_player(segments, "Lavf/59.27.100"), HasSubstr(".ts?"));
  EXPECT_TRUE(
      create_playlist_pin(segments, parse_hls_player("Lavf/61.7.100"))->is_transport_stream);
  for (const char* user_agent : {"Lavf/62.3.100", "Mozilla/5.0", ""}) {
    EXPECT_THAT(format_for_player(segments, user_agent), HasSubstr(".m4s?"));
  }
  EXPECT_THAT(format_for_player(list_broadcasts(Codec::av1, {Codec::aac}), "Lavf/59.27.100"),
              HasSubstr(".m4s?"));
}

TEST(HlsPlaylistTest, BrowserGetsNoMp3InMp4) {
  for (const Codec codec : {Codec::aac, Codec::opus}) {
    EXPECT_THAT(format_for_player(list_broadcasts(Codec::h264, {Codec::mp3, codec}), ""),
                testing::AllOf(HasSubstr("video=1-0000000000000000-0&audio=2-0000000000000000-0"),
                               HasSubstr("MP3 audio is omitted")));
  }
  const auto segments = list_broadcasts(Codec::av1, {Codec::mp3});
  EXPECT_THAT(format_for_player(segments, ""), Not(HasSubstr("audio=")));
  EXPECT_THAT(format_for_player(segments, "Lavf/59.27.100"), HasSubstr("audio="));
  EXPECT_THAT(format_for_player(list_broadcasts(Codec::h264, {Codec::mp3}), ""),
              HasSubstr("audio="));
}

TEST(HlsPlaylistTest, PinnedTransportStreamKeepsItsAudioCodecForBrowsers) {
  for (const Codec codec : {Codec::aac, Codec::opus}) {
    const auto segments = list_broadcasts(Codec::h264, {Codec::mp3, Codec::mp3, codec});
    const HlsPlaylistPin pin = create_playlist_pin(std::span(segments).first(2)).value();
    const auto get_last_audio_source = [&](std::string_view user_agent) {
      const std::string playlist =
          format_hls_playlist(segments, false, "", pin, parse_hls_player(user_agent)).value();
      const std::string suffix = playlist.substr(playlist.find("3-0000000000000000-0.ts"));
      const auto plan = parse_segment_plan(segments[2].id, suffix.substr(0, suffix.find('\n')));
      return plan.value().tracks.audio.value().source;
    };
    EXPECT_EQ(get_last_audio_source(""), segments[1].id);
    EXPECT_EQ(get_last_audio_source("Lavf/59.27.100"), segments[2].id);
  }
}

TEST(HlsPlaylistTest, KnownIssueBrowserGetsAudioAfterPinnedMp3) {
  const auto segments = list_broadcasts(Codec::h264, {Codec::mp3, Codec::mp3, Codec::aac});
  const HlsPlaylistPin pin = create_playlist_pin(std::span(segments).first(2)).value();
  const std::string playlist = format_hls_playlist(segments, false, "", pin, {}).value();
  const std::string suffix = playlist.substr(playlist.find("3-0000000000000000-0."));
  const auto plan = parse_segment_plan(segments[2].id, suffix.substr(0, suffix.find('\n')));
  const SegmentId source = plan.value().tracks.audio.value().source;
  expect_known_issue([&] { EXPECT_EQ(source, segments[2].id); });
}

TEST(HlsSegmentTest, KnownIssueBrowserGetsAllAudioOfSegmentWithTwoChannelLayouts) {
  Recording recording;
  recording.add_frames(2s, true, true);
  recording.close_segment();
  const HlsSegmentPlan plan = plan_hls_segments(recording.segments).at(0).plan;
  const auto count_frames = [&](uint8_t last_channel_count, bool has_fixed_channel_layout) {
    recording.frames.at(plan.first_id).back().configuration =
        make_audio_frame(Codec::aac, {0x11, static_cast<uint8_t>(0x80 | last_channel_count << 3)})
            .configuration;
    return std::ssize(build_hls_tracks(plan, recording.frames, false, has_fixed_channel_layout)
                          .value()
                          .audio.frames);
  };
  EXPECT_EQ(count_frames(6, false), recording.audio_frame_count);
  EXPECT_EQ(count_frames(1, true), recording.audio_frame_count);
  expect_known_issue([&] { EXPECT_EQ(count_frames(6, true), recording.audio_frame_count); });
}

TEST(HlsSegmentTest, DeclaresAacLayoutInBandOnlyWhereThePlayerNeedsIt) {
  const auto convert_frame = [](uint8_t layout_index, bool is_transport_stream, bool is_chromium) {
    MediaFrame frame =
        make_audio_frame(Codec::aac, {0x11, static_cast<uint8_t>(0x80 | layout_index << 3)});
    declare_aac_layouts_in_band({&frame, 1}, is_transport_stream, is_chromium);
    return std::pair(frame.configuration->audio_record[1] >> 3 & 15,
                     to_bytes(frame.payload.get_span().first(frame.payload.size() - 100)));
  };
  const Bytes surround_7_1 = {0xa0, 0x99, 0x08, 0xa0, 0x00, 0x21, 0x19, 0x00, 0x00};
  EXPECT_EQ(convert_frame(12, true, false), std::pair(7, surround_7_1));
  EXPECT_EQ(convert_frame(12, false, true), std::pair(7, surround_7_1));
  EXPECT_EQ(convert_frame(7, true, true), std::pair(7, surround_7_1));
  EXPECT_EQ(convert_frame(12, false, false), std::pair(12, Bytes()));
  EXPECT_EQ(convert_frame(6, false, true), std::pair(6, Bytes()));
  EXPECT_EQ(convert_frame(6, true, false), std::pair(6, Bytes()));
  EXPECT_EQ(convert_frame(2, true, true), std::pair(2, Bytes()));
}

TEST(HlsSegmentTest, OpusBoxHasSampleRateOfItsEntry) {
  Bytes record = to_bytes(create_opus_record(1));
  record[12] = 16000 & 0xff;
  record[13] = 16000 >> 8;
  const MediaFrame frame = make_audio_frame(Codec::opus, record);
  const Bytes initialization = mux_mp4_initialization({&frame, 1});
  const size_t offset = to_string_view(initialization).find("dOps");
  EXPECT_EQ(ByteReader(ByteSpan(initialization).subspan(offset + 8)).read_uint<4>(), 48000);
}

TEST(HlsPlaylistTest, RefusesInvalidPin) {
  for (const char* text :
       {"", "1,2", "x,x,0,0,0,0,1,1", "1-000000000000000a-0,1-000000000000000a-1,-1,0,0,0,1,1"}) {
    EXPECT_FALSE(parse_playlist_pin({}, text)) << text;
  }
}

TEST(HlsPlaylistTest, MarksMissingIndexesAndNewStartsAsDiscontinuities) {
  const std::vector<SegmentInfo> segments = {{{{}, 1, 10, 0}, 2s},
                                             {{{}, 1, 10, 1}, 2040ms},
                                             {{{}, 1, 10, 3}, 2s},
                                             {{{}, 2, 10, 4}, 500ms}};
  EXPECT_THAT(format_hls_playlist(segments, false, "").value(),
              testing::EndsWith("#EXTINF:2.000,\n1-000000000000000a-0.ts\n"
                                "#EXTINF:2.040,\n1-000000000000000a-1.ts\n"
                                "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n1-000000000000000a-3.ts\n"
                                "#EXT-X-DISCONTINUITY\n#EXTINF:0.500,\n2-000000000000000a-4.ts\n"
                                "#EXT-X-ENDLIST\n"));
}

TEST(HlsPlaylistTest, PercentEncodesToken) {
  const std::vector<SegmentInfo> segments(1);
  EXPECT_THAT(format_hls_playlist(segments, false, "a.b\n#c").value(),
              HasSubstr(".ts?token=a.b%0A%23c\n"));
}

TEST(HlsPlaylistTest, NamesSupportedCodecs) {
  const std::vector segments = {
      SegmentInfo{.media_info = compute_media_info({make_audio_frame(Codec::opaque, {})})}};
  EXPECT_THAT(format_hls_playlist(segments, false, "").error().message, HasSubstr("HEVC, AV1"));
}

TEST(HlsTransportStreamTest, AcceptsRepeatedTimestampsAndConfigurationChanges) {
  const MediaFrame first = make_audio_frame(Codec::aac, {0x11, 0x90});
  const Bytes output =
      mux_audio({first, first, make_audio_frame(Codec::aac, {0x12, 0x10})}).value();
  ASSERT_EQ(output.size() % 188, 0);
  // Each frame gets an ADTS header with its own configuration's sampling frequency index.
  EXPECT_THAT(std::string(to_string_view(output)),
              testing::AllOf(HasSubstr("\xff\xf1\x4c"), HasSubstr("\xff\xf1\x50")));
}

TEST(HlsSegmentTest, RefusesSegmentThatGrowsBeyondLimit) {
  const Bytes record = {1, 0x42, 0xe0, 0x1f, 0xff, 0xe1, 0xff, 0x00, 0x67};
  CodecConfiguration configuration{Codec::h264, record};
  // The rest of a 65,280-byte sequence parameter set, and no picture parameter set.
  configuration.video_record.resize(record.size() + 0xff00 - 1, 0x42);
  configuration.video_record.push_back(0);
  const std::vector frames(
      2000, MediaFrame{.is_keyframe = true,
                       .configuration = std::make_shared<CodecConfiguration>(configuration),
                       .payload = SharedBytes(Bytes{0, 0, 0, 2, 0x65, 0x88})});
  for (const Result<Bytes>& result :
       {mux_transport_stream(frames), mux_mp4_fragments({.video = {frames}})}) {
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("exceeds 67108864 bytes"));
  }
}

TEST(HlsTransportStreamTest, NamesSupportedCodecs) {
  EXPECT_THAT(mux_audio({make_audio_frame(Codec::opaque, {})}).error().message,
              HasSubstr("H.264, HEVC"));
}

TEST(HlsTransportStreamTest, ReportsInvalidConfigurationRecord) {
  EXPECT_THAT(mux_audio({make_audio_frame(Codec::aac, {0xff})}).error().message,
              HasSubstr("MPEG-TS"));
}

}  // namespace
}  // namespace zephyr
