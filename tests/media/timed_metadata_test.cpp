#include <gmock/gmock.h>

#include <random>

#include "media/metadata_reader.h"
#include "media/metadata_writer.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TimedMetadataTest : public testing::TestWithParam<Codec> {
 protected:
  /// A delimiter and a picture.
  static Bytes create_picture() {
    return GetParam() == Codec::av1    ? Bytes{0x12, 0, 0x32, 1, 7}
           : GetParam() == Codec::hevc ? Bytes{0, 0, 0, 3, 70, 1, 80, 0, 0, 0, 3, 2, 1, 7}
                                       : Bytes{0, 0, 0, 2, 9, 16, 0, 0, 0, 2, 1, 7};
  }

  /// The frames are 100 ms apart.
  MediaFrame create_frame(bool is_keyframe, bool is_disposable = false) {
    now_ += 100ms;
    return {.is_keyframe = is_keyframe,
            .is_disposable = is_disposable,
            .decode_time = now_ - TimePoint(),
            .configuration =
                is_keyframe ? std::make_shared<const CodecConfiguration>(GetParam()) : nullptr,
            .payload = SharedBytes(create_picture())};
  }

  MediaFrame write_frame(bool is_keyframe, bool is_disposable = false) {
    MediaFrame frame = create_frame(is_keyframe, is_disposable);
    writer_.write_items(frame);
    return frame;
  }

  void add_item(const std::string& data, const std::string& id = "") {
    ASSERT_TRUE(writer_.add_item({"score", data, id}, now_));
  }

  std::vector<std::string> read_frame(const MediaFrame& frame) {
    std::vector<std::string> items;
    for (const MetadataRecord& record : reader_.read_frame(frame)) {
      items.push_back(fmt::format("{}+{}", record.data, record.delay / 1ms));
    }
    return items;
  }

  MetadataWriter writer_;
  MetadataReader reader_;
  TimePoint now_;
};

TEST_P(TimedMetadataTest, LeavesFramesWithoutItemsUnchanged) {
  EXPECT_EQ(write_frame(true).payload, SharedBytes(create_picture()));
  add_item("a");
  const Bytes payload = to_bytes(write_frame(false).payload.get_span());
  EXPECT_EQ(payload.front(), create_picture().front());
  EXPECT_EQ(payload.back(), create_picture().back());
  EXPECT_EQ(write_frame(false).payload, SharedBytes(create_picture()));
}

TEST_P(TimedMetadataTest, CarriesDataOfEverySize) {
  read_frame(write_frame(true));
  for (size_t size = 0; size <= MetadataItem::max_data_bytes; ++size) {
    add_item(std::string(size, '\0'));
    ASSERT_THAT(read_frame(write_frame(false)), ElementsAre(std::string(size, '\0') + "+0"));
  }
}

TEST_P(TimedMetadataTest, DeliversItemsOfAGapWithTheNextKeyframe) {
  read_frame(write_frame(true));
  add_item("a");
  write_frame(false);
  add_item("b");
  EXPECT_THAT(read_frame(write_frame(false)), IsEmpty());
  add_item("c");
  EXPECT_THAT(read_frame(write_frame(true)), ElementsAre("a+200", "b+100", "c+0"));
  EXPECT_THAT(read_frame(write_frame(true)), IsEmpty());
}

TEST_P(TimedMetadataTest, RepeatsItemsOnlyInProportionToTheFrames) {
  read_frame(write_frame(true));
  for (int count = 0; count < 10; ++count) {
    add_item(std::string(MetadataItem::max_data_bytes, 'a'));
  }
  constexpr size_t frame_count = 1000;
  size_t written_bytes = 0;
  size_t item_count = 0;
  for (size_t count = 0; count < frame_count; ++count) {
    // Items never expire while the decode time stands still.
    now_ = TimePoint(1s);
    const MediaFrame frame = write_frame(true);
    written_bytes += frame.payload.size();
    item_count += read_frame(frame).size();
  }
  EXPECT_EQ(item_count, 10);
  EXPECT_LT(written_bytes, (400 << 10) + 100 * frame_count * create_picture().size());
}

TEST_P(TimedMetadataTest, SkipsDisposableFramesAndRepeatedIds) {
  read_frame(write_frame(true));
  add_item("a", "first");
  add_item("b", "first");
  EXPECT_THAT(read_frame(write_frame(false, /*is_disposable=*/true)), IsEmpty());
  EXPECT_THAT(read_frame(write_frame(false)), ElementsAre("a+100"));
}

TEST_P(TimedMetadataTest, LateViewerGetsOnlyLaterItemsWithoutDelay) {
  for (const int keyframe_count : {1, 50}) {
    add_item("old");
    for (int index = 0; index < keyframe_count; ++index) {
      write_frame(true);
    }
    reader_ = {};
    EXPECT_THAT(read_frame(write_frame(true)), IsEmpty());
    add_item("new");
    EXPECT_THAT(read_frame(write_frame(false)), ElementsAre("new+0"));
    EXPECT_EQ(reader_.get_lost_count(), 0);
  }
}

TEST_P(TimedMetadataTest, CountsItemsOfALongGapAndFollowsTheNextBroadcast) {
  add_item("a");
  read_frame(write_frame(true));
  add_item("lost");
  for (int index = 0; index < 50; ++index) {
    write_frame(true);
  }
  EXPECT_THAT(read_frame(write_frame(true)), IsEmpty());
  EXPECT_EQ(reader_.get_lost_count(), 1);
  writer_ = {};
  add_item("b");
  EXPECT_THAT(read_frame(write_frame(true)), ElementsAre("b+0"));
}

TEST_P(TimedMetadataTest, CountsTheFirstItemsOfABroadcastIfAGapCostsThem) {
  read_frame(write_frame(true));
  add_item("first");
  add_item("second");
  for (int index = 0; index < 50; ++index) {
    write_frame(true);
  }
  add_item("third");
  EXPECT_THAT(read_frame(write_frame(true)), ElementsAre("third+0"));
  EXPECT_EQ(reader_.get_lost_count(), 2);
}

TEST_P(TimedMetadataTest, DeliversEachItemOnceDespiteLossAndChangesOfRendition) {
  std::mt19937 random(1);
  std::vector<std::string> sent_items;
  std::vector<std::string> received_items;
  bool reads_lower_rendition = false;
  for (int index = 0; index <= 2000; ++index) {
    const bool is_keyframe = index % 20 == 0;
    if (random() % 3 == 0) {
      add_item(sent_items.emplace_back(std::to_string(index)));
    }
    MediaFrame frame = create_frame(is_keyframe, !is_keyframe && random() % 2 == 0);
    frame.lower_renditions = std::make_shared<const std::vector<MediaFrame>>(1, frame);
    writer_.write_items(frame);
    reads_lower_rendition ^= is_keyframe && random() % 2 == 0;
    if (index % 40 == 0 || random() % 4 != 0) {
      for (const MetadataRecord& record :
           reader_.read_frame(reads_lower_rendition ? frame.lower_renditions->front() : frame)) {
        received_items.push_back(record.data);
      }
    }
  }
  EXPECT_EQ(received_items, sent_items);
}

TEST_P(TimedMetadataTest, EnforcesItsLimits) {
  const auto get_error = [&](const MetadataItem& item) {
    const Result<void> result = writer_.add_item(item, now_);
    return result ? std::string() : result.error().message;
  };
  EXPECT_THAT(get_error({"a b"}), HasSubstr("name must have"));
  EXPECT_THAT(get_error({"a", std::string(4097, 'x')}), HasSubstr("data has 4097 bytes"));
  const MetadataItem item{"a", std::string(4096, 'x')};
  for (int second = 0; second < 2; ++second, now_ += 1s) {
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(get_error(item), "");
    }
    EXPECT_THAT(get_error(item), HasSubstr("20 metadata items per second"));
  }
  for (int index = 0; index < 7; ++index) {
    ASSERT_EQ(get_error(item), "");
  }
  EXPECT_THAT(get_error(item), HasSubstr("47 metadata items wait for a frame"));
  EXPECT_EQ(read_frame(write_frame(true)).size(), 47);
  EXPECT_LE(write_frame(true).payload.size(), MetadataWriter::max_repeated_bytes);
}

INSTANTIATE_TEST_SUITE_P(Codecs, TimedMetadataTest,
                         testing::Values(Codec::h264, Codec::hevc, Codec::av1));

}  // namespace
}  // namespace zephyr
