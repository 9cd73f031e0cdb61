#include "protocols/flv/flv_metadata.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "protocols/flv/amf0.h"

namespace zephyr {
namespace {

using OrderedJson = nlohmann::ordered_json;

/// Bounds the cost of parsing. No larger tag fits `MetadataItem::max_data_bytes`.
constexpr size_t max_metadata_tag_bytes = 8 * MetadataItem::max_data_bytes;
/// Deeper values become null.
constexpr int max_metadata_depth = 16;

bool is_metadata_tag_name(std::string_view name) {
  return name == "onTextData" || name == "onCuePoint";
}

OrderedJson convert_amf_to_json(const AmfValue& value) {
  if (const auto* properties = std::get_if<AmfObject>(&value)) {
    const bool is_array = !properties->empty() && properties->front().name.empty();
    OrderedJson output = is_array ? OrderedJson::array() : OrderedJson::object();
    for (const AmfProperty& property : *properties) {
      (is_array ? output.emplace_back() : output[property.name]) =
          convert_amf_to_json(property.value);
    }
    return output;
  }
  if (const auto* number = std::get_if<double>(&value)) {
    const bool is_integer = std::abs(*number) < 0x1p53 && std::trunc(*number) == *number;
    return is_integer ? OrderedJson(static_cast<int64_t>(*number)) : OrderedJson(*number);
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return *text;
  }
  const auto* flag = std::get_if<bool>(&value);
  return flag != nullptr ? OrderedJson(*flag) : OrderedJson();
}

/// An array becomes an object with its indexes as keys.
AmfValue convert_json_to_amf(const OrderedJson& value, int depth) {
  if (value.is_structured() && depth < max_metadata_depth) {
    AmfObject properties;
    for (const auto& item : value.items()) {
      // An empty name would end the object.
      if (!item.key().empty()) {
        properties.push_back({item.key(), convert_json_to_amf(item.value(), depth + 1)});
      }
    }
    return properties;
  }
  return value.is_number()    ? AmfValue(value.get<double>())
         : value.is_string()  ? AmfValue(value.get<std::string>())
         : value.is_boolean() ? AmfValue(value.get<bool>())
                              : AmfValue();
}

FlvMetadataTags::Tag create_metadata_tag(MetadataRecord record) {
  const OrderedJson value = is_metadata_tag_name(record.name)
                                ? OrderedJson::parse(record.data, nullptr, false)
                                : OrderedJson(OrderedJson::value_t::discarded);
  const std::string name = value.is_discarded() ? "onTimedMetadata" : record.name;
  Bytes body = serialize_amf_values(
      {name, value.is_discarded() ? AmfObject{{"name", record.name},
                                              {"data", record.data},
                                              {"delay_ms", to_milliseconds(record.delay)}}
                                  : convert_json_to_amf(value, 0)});
  return {std::move(record), name, std::move(body)};
}

}  // namespace

std::optional<MetadataItem> parse_metadata_tag(ByteSpan body) {
  const auto values = parse_amf_values(body.size() > max_metadata_tag_bytes ? ByteSpan() : body)
                          .value_or(std::vector<AmfValue>());
  const size_t index = !values.empty() && get_amf_string(values[0]) == "@setDataFrame" ? 1 : 0;
  if (values.size() < index + 2 || !is_metadata_tag_name(get_amf_string(values[index]))) {
    return std::nullopt;
  }
  return MetadataItem{.name = std::string(get_amf_string(values[index])),
                      .data = convert_amf_to_json(values[index + 1])
                                  .dump(-1, ' ', false, OrderedJson::error_handler_t::replace)};
}

std::shared_ptr<const FlvMetadataTags> create_metadata_tags(const CodecConfiguration& configuration,
                                                            ByteSpan payload) {
  FlvMetadataTags result;
  for (MetadataRecord& record :
       parse_metadata_records(VideoUnitFormat::from_configuration(configuration), payload)) {
    result.tags.push_back(create_metadata_tag(std::move(record)));
  }
  return result.tags.empty() ? nullptr : std::make_shared<const FlvMetadataTags>(std::move(result));
}

}  // namespace zephyr
