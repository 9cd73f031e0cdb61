#include "protocols/flv/flv_metadata.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "media/metadata_writer.h"
#include "protocols/flv/amf0.h"

namespace zephyr {
namespace {

using nlohmann::json;

/// Bounds the cost of parsing. No larger tag fits `MetadataItem::max_data_bytes`.
constexpr size_t max_metadata_tag_bytes = 8 * MetadataItem::max_data_bytes;
/// Deeper values become null.
constexpr size_t max_metadata_depth = 16;
/// A `MetadataWriter` puts no more into one frame. Further items are not parsed as JSON.
constexpr size_t max_converted_frame_bytes =
    MetadataWriter::max_pending_bytes + MetadataWriter::max_repeated_bytes;

bool is_metadata_tag_name(std::string_view name) {
  return name == "onTextData" || name == "onCuePoint";
}

json convert_amf_scalar(const AmfValue& value) {
  if (const auto* number = std::get_if<double>(&value)) {
    const bool is_integer = std::abs(*number) < 0x1p53 && std::trunc(*number) == *number;
    return is_integer ? json(static_cast<int64_t>(*number)) : json(*number);
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return *text;
  }
  const auto* flag = std::get_if<bool>(&value);
  return flag != nullptr ? json(*flag) : json();
}

/// Keeps the order of the properties, which `nlohmann::ordered_json` does at a quadratic cost.
/// Omits further properties once `output` exceeds `MetadataItem::max_data_bytes`.
void append_amf_as_json(const AmfValue& value, std::string& output) {
  const auto* properties = std::get_if<AmfObject>(&value);
  if (properties == nullptr) {
    output += convert_amf_scalar(value).dump(-1, ' ', false, json::error_handler_t::replace);
    return;
  }
  const bool is_array = !properties->empty() && properties->front().name.empty();
  output += is_array ? '[' : '{';
  for (const AmfProperty& property : *properties) {
    if (output.size() > MetadataItem::max_data_bytes) {
      break;
    }
    output += &property == &properties->front() ? "" : ",";
    if (!is_array) {
      append_amf_as_json(property.name, output);
      output += ':';
    }
    append_amf_as_json(property.value, output);
  }
  output += is_array ? ']' : '}';
}

/// Converts JSON in one pass. An array becomes an object with its indexes as keys.
class AmfBuilder final : public json::json_sax_t {
 public:
  /// After a successful parse.
  AmfValue take_value() { return std::move(root_); }

  bool null() override { return add_value({}); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(int64_t value) override { return add_value(static_cast<double>(value)); }
  bool number_unsigned(uint64_t value) override { return add_value(static_cast<double>(value)); }
  bool number_float(double value, const std::string& /*text*/) override { return add_value(value); }
  bool string(std::string& value) override { return add_value(std::move(value)); }
  bool binary(json::binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return open_container(); }
  bool key(std::string& name) override {
    if (depth_ <= max_metadata_depth) {
      containers_.back().key = std::move(name);
    }
    return true;
  }
  bool end_object() override { return close_container(); }
  bool start_array(size_t /*size*/) override { return open_container(); }
  bool end_array() override { return close_container(); }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

 private:
  struct Container {
    AmfObject properties;
    /// The name of the next property. Absent in an array.
    std::optional<std::string> key;
  };

  bool add_value(AmfValue value) {
    if (depth_ == 0) {
      root_ = std::move(value);
    } else if (depth_ <= max_metadata_depth) {
      auto& [properties, key] = containers_.back();
      std::string name = key ? std::move(*key) : std::to_string(properties.size());
      // An empty name would end the object.
      if (!name.empty()) {
        properties.push_back({std::move(name), std::move(value)});
      }
    }
    return true;
  }

  bool open_container() {
    if (depth_++ < max_metadata_depth) {
      containers_.emplace_back();
    }
    return true;
  }

  bool close_container() {
    AmfValue value;
    if (--depth_ < max_metadata_depth) {
      value = std::move(containers_.back().properties);
      containers_.pop_back();
    }
    return add_value(std::move(value));
  }

  /// The open containers within `max_metadata_depth`.
  std::vector<Container> containers_;
  size_t depth_ = 0;
  AmfValue root_;
};

FlvMetadataTags::Tag create_metadata_tag(MetadataRecord record, bool may_convert) {
  AmfBuilder builder;
  const bool is_converted =
      may_convert && is_metadata_tag_name(record.name) && json::sax_parse(record.data, &builder);
  const std::string name = is_converted ? record.name : "onTimedMetadata";
  std::vector<AmfValue> values{name};
  values.push_back(is_converted ? builder.take_value()
                                : AmfObject{{"name", record.name},
                                            {"data", record.data},
                                            {"delay_ms", to_milliseconds(record.delay)}});
  return {std::move(record), name, serialize_amf_values(values)};
}

}  // namespace

std::optional<MetadataItem> parse_metadata_tag(ByteSpan body) {
  const auto values = parse_amf_values(body.size() > max_metadata_tag_bytes ? ByteSpan() : body)
                          .value_or(std::vector<AmfValue>());
  const size_t index = !values.empty() && get_amf_string(values[0]) == "@setDataFrame" ? 1 : 0;
  if (values.size() < index + 2 || !is_metadata_tag_name(get_amf_string(values[index]))) {
    return std::nullopt;
  }
  MetadataItem item{.name = std::string(get_amf_string(values[index]))};
  append_amf_as_json(values[index + 1], item.data);
  return item;
}

std::shared_ptr<const FlvMetadataTags> create_metadata_tags(const CodecConfiguration& configuration,
                                                            ByteSpan payload) {
  FlvMetadataTags result;
  size_t data_bytes = 0;
  for (MetadataRecord& record :
       parse_metadata_records(VideoUnitFormat::from_configuration(configuration), payload)) {
    data_bytes += record.data.size();
    result.tags.push_back(
        create_metadata_tag(std::move(record), data_bytes <= max_converted_frame_bytes));
  }
  return result.tags.empty() ? nullptr : std::make_shared<const FlvMetadataTags>(std::move(result));
}

}  // namespace zephyr
