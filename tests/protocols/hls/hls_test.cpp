#include <gmock/gmock.h>

#include <random>
#include <ranges>
#include <sstream>

#include "known_issue.h"
#include "media/audio_format.h"
#include "media/opus_format.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_test_recording.h"
#include "protocols/hls/hls_transport_stream.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

using testing::HasSubstr;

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

/// Returns the plans of the finished recording's playlist, from its URLs.
std::vector<HlsSegmentPlan> list_plans(const Recording& recording,
                                       size_t target_index = target_durations.size() - 1,
                                       HlsPlayer player = {}) {
  const std::vector<TimelineEntry> timeline = recording.get_timeline();
  HlsFormat format = select_hls_format({timeline}, {}).value();
  format.target_index = target_index;
  std::vector<HlsSegmentPlan> plans;
  std::istringstream lines(format_hls_playlist({timeline}, {format, player}));
  for (std::string url; std::getline(lines, url);) {
    if (!url.starts_with('#')) {
      const SegmentId id = parse_segment_id({}, url.substr(0, url.find('.'))).value();
      plans.push_back(parse_segment_plan(id, url).value());
    }
  }
  return plans;
}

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
    for (const HlsSegmentPlan& plan : list_plans(recording)) {
      const auto tracks = build_hls_tracks(plan, recording.frames, true).value();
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

/// Counts the distinct pictures in the playlist, and checks that each follows its reference.
size_t count_played_pictures(const Recording& recording) {
  std::set<uint64_t> numbers;
  uint64_t last_number = 0;
  for (HlsSegmentPlan plan : list_plans(recording)) {
    if (plan.has_late_references) {
      plan.references = find_late_references(plan, recording.get_timeline());
    }
    const auto tracks = build_hls_tracks(plan, recording.frames, true).value();
    for (const MediaFrame& frame : tracks.video.frames) {
      const uint64_t number = ByteReader(frame.payload.get_span().last(4)).read_uint<4>();
      EXPECT_TRUE(frame.is_keyframe || number == last_number + 1) << number;
      numbers.insert(last_number = number);
    }
  }
  return numbers.size();
}

/// Its second segment starts inside a group of pictures.
Recording create_cut_recording() {
  Recording recording;
  recording.add_frames(600ms, true, true);
  recording.close_segment();
  recording.add_frames(3400ms, true, true);
  recording.close_segment();
  return recording;
}

TEST(HlsTimelineTest, LatePartContinuesItsGroupOfPictures) {
  Recording recording = create_cut_recording();
  ASSERT_EQ(count_played_pictures(recording), recording.video_frame_count);
  recording.first_late_position = 1;
  EXPECT_EQ(count_played_pictures(recording), recording.video_frame_count);
}

TEST(HlsTimelineTest, LatePartContinuesItsGroupOfPicturesAfterAnotherBroadcast) {
  Recording recording = create_cut_recording();
  recording.start_session();
  recording.add_frames(2s, true, true);
  recording.close_segment();
  std::ranges::rotate(recording.segments | std::views::drop(1), recording.segments.end() - 1);
  recording.first_late_position = 2;
  EXPECT_EQ(count_played_pictures(recording), recording.video_frame_count);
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
    for (const HlsSegmentPlan& plan : list_plans(recording)) {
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
    const std::vector<HlsSegmentPlan> plans =
        list_plans(recording, target_durations.size() - 1, parse_hls_player("Mozilla/5.0"));
    ASSERT_EQ(plans.size(), 2);
    const auto first = build_hls_tracks(plans[0], recording.frames, true).value();
    const auto second = build_hls_tracks(plans[1], recording.frames, true).value();
    const Duration time = first.audio.end_time;
    EXPECT_EQ(first.video.end_time + first.video.frames.back().composition_offset, time);
    for (const Track track : all_tracks) {
      EXPECT_EQ(second[track].frames.front().decode_time, time);
      EXPECT_EQ(second[track].frames.front().composition_offset, 0s);
    }
  }
}

TEST(HlsTimelineTest, UrlCarriesPlan) {
  const HlsSegmentPlan plan{.first_id = {.index = 5},
                            .start_times = {1s, 7s},
                            .tracks = {TrackPlan{1s, 9s, {.index = 5}}, TrackPlan{2s, 8s, {}}},
                            .continues_video = true,
                            .references = {{{.index = 3}, 0s}},
                            .has_aligned_start = true,
                            .has_aligned_end = true,
                            .is_final = true,
                            .incomplete_ids = {{.index = 6}},
                            .slice = HlsSlice{1s, 2s}};
  std::string url;
  append_plan_query(plan, url);
  EXPECT_EQ(parse_segment_plan(plan.first_id, url).value(), plan);
  for (const char* target :
       {"?start=-1", "?start=0&video=2,1", "?audio=0,1", "?references=0", "?references=0,0",
        "?start=0&audio=0,1,x", "?start=99999999999999999", "?filler=1",
        "?filler=1&start=0&video=0,1", "?slice=x", "?slice=2,2", "?slice=1,2,3"}) {
    EXPECT_THAT(parse_segment_plan({}, target).error().message, HasSubstr("is invalid")) << target;
  }
}

TEST(HlsTimelineTest, VideoWithoutSecondKeyframeContinuesInBoundedSegments) {
  Recording recording;
  recording.add_frames(150s, true, true, INT32_MAX);
  recording.close_segment();
  const std::vector<HlsSegmentPlan> plans = list_plans(recording);
  ASSERT_EQ(plans.size(), 2);
  size_t frame_count = 0;
  for (const HlsSegmentPlan& plan : plans) {
    frame_count += build_hls_tracks(plan, recording.frames, true)->video.frames.size();
  }
  EXPECT_EQ(frame_count, recording.video_frame_count);
}

TEST(HlsTimelineTest, SlicesAdjoinAndHaveTheFramesOfTheWholeSegments) {
  size_t slice_count = 0;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    const Recording recording = create_random_recording(seed);
    const auto list_payloads = [&](size_t target_index) {
      TrackMap<std::vector<Bytes>> payloads;
      TrackMap<Duration> end_times;
      for (const HlsSegmentPlan& plan : list_plans(recording, target_index)) {
        const auto tracks = build_hls_tracks(plan, recording.frames, true).value();
        const bool is_later_slice = plan.slice && plan.slice->start_offset > 0s;
        slice_count += is_later_slice ? 1 : 0;
        for (const Track track : all_tracks) {
          const Duration start_time = tracks[track].frames.at(0).decode_time;
          const Duration previous_end = std::exchange(end_times[track], tracks[track].end_time);
          EXPECT_TRUE(!is_later_slice || start_time == previous_end);
          EXPECT_TRUE(!is_later_slice || start_time - tracks.audio.frames[0].decode_time <= 1s);
          for (const MediaFrame& frame : tracks[track].frames) {
            payloads[track].push_back(to_bytes(frame.payload.get_span()));
          }
        }
      }
      return payloads;
    };
    ASSERT_TRUE(list_payloads(0) == list_payloads(target_durations.size() - 1));
  }
  EXPECT_GT(slice_count, 50);
}

TEST(HlsSegmentTest, KnownIssueBrowserGetsAllAudioOfSegmentWithTwoChannelLayouts) {
  Recording recording;
  recording.add_frames(2s, true, true);
  recording.close_segment();
  const HlsSegmentPlan plan = list_plans(recording).at(0);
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

TEST(HlsSegmentTest, KnownIssueKeepsAllAudioOfMp4SegmentWithTwoFormats) {
  Recording recording;
  recording.add_frames(2s, true, true);
  recording.close_segment();
  const HlsSegmentPlan plan = list_plans(recording).at(0);
  recording.frames.at(plan.first_id).back().configuration =
      make_audio_frame(Codec::aac, {0x14, 0x10}).configuration;
  const auto tracks = build_hls_tracks(plan, recording.frames, true).value();
  expect_known_issue(
      [&] { EXPECT_EQ(std::ssize(tracks.audio.frames), recording.audio_frame_count); });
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
