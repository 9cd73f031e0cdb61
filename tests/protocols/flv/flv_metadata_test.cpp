#include "protocols/flv/flv_metadata.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <ctime>

#include "protocols/flv/amf0.h"

namespace zephyr {
namespace {

/// Returns the tags of a frame with `count` items of `data`.
std::vector<FlvMetadataTags::Tag> convert_text_items(const std::string& data, size_t count = 1) {
  const CodecConfiguration configuration{.video_codec = Codec::av1};
  const std::vector<std::string> lines(count, "1 1 0 onTextData " + absl::Base64Escape(data));
  const Bytes payload =
      insert_metadata_lines(VideoUnitFormat::from_configuration(configuration), {}, lines);
  return create_metadata_tags(configuration, payload)->tags;
}

std::string create_nested_json(int depth, const std::string& value) {
  std::string text = value;
  for (int level = 0; level < depth; ++level) {
    text = fmt::format(R"({{"a":{},"b":0}})", text);
  }
  return text;
}

/// The least processor time of several calls, which other processes do not change.
template <typename Function>
std::clock_t measure_processor_time(const Function& function) {
  std::clock_t least_time = std::numeric_limits<std::clock_t>::max();
  for (int run = 0; run < 5; ++run) {
    const std::clock_t start_time = std::clock();
    function();
    least_time = std::min(least_time, std::clock() - start_time);
  }
  return least_time;
}

TEST(FlvMetadataTest, KeepsTheOrderAndTheValuesOfProperties) {
  const std::string data = R"({"z":"é\n","a":{"1.5":1.5,"t":true,"n":null},"i":-3,"e":{}})";
  EXPECT_EQ(parse_metadata_tag(convert_text_items(data).at(0).body).value().data, data);
  EXPECT_EQ(parse_metadata_tag(convert_text_items(R"([7,{"":1},8])").at(0).body).value().data,
            R"({"0":7,"1":{},"2":8})");
  const Bytes array = serialize_amf_values({"onCuePoint", AmfObject{{"", 1.0}, {"", "b"}}});
  EXPECT_EQ(parse_metadata_tag(array).value().data, R"([1,"b"])");
  EXPECT_EQ(convert_text_items("{} {}").at(0).name, "onTimedMetadata");
}

TEST(FlvMetadataTest, ReplacesValuesBelowTheDepthLimitWithNull) {
  const auto tags = convert_text_items(create_nested_json(300, "0"));
  EXPECT_EQ(parse_metadata_tag(tags.at(0).body).value().data, create_nested_json(16, "null"));
}

TEST(FlvMetadataTest, ParsesNoMoreJsonOfAFrameThanAWriterProduces) {
  const auto tags = convert_text_items('"' + std::string(4094, 'a') + '"', 100);
  ASSERT_EQ(tags.size(), 100);
  EXPECT_EQ(tags.at(79).name, "onTextData");
  EXPECT_EQ(tags.at(80).name, "onTimedMetadata");
}

TEST(FlvMetadataTest, CostOfAnItemIsLinearInItsDepth) {
  const auto measure_items = [](int depth, size_t count) {
    return measure_processor_time(
        [&, data = create_nested_json(depth, "0")] { convert_text_items(data, count); });
  };
  EXPECT_LT(measure_items(340, 20), 4 * measure_items(10, 680));
}

TEST(FlvMetadataTest, CostOfATagIsLinearInItsPropertyCount) {
  const auto measure_tags = [](int property_count, int tag_count) {
    AmfObject properties;
    for (int index = 0; index < property_count; ++index) {
      properties.push_back({fmt::format("{:04}", index), {}});
    }
    const Bytes body = serialize_amf_values({"onTextData", properties});
    return measure_processor_time([&] {
      for (int index = 0; index < tag_count; ++index) {
        EXPECT_TRUE(parse_metadata_tag(body));
      }
    });
  };
  EXPECT_LT(measure_tags(4000, 2), 4 * measure_tags(40, 200));
}

}  // namespace
}  // namespace zephyr
