#include "protocols/flv/amf0.h"

#include <bit>
#include <cassert>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

enum Marker : uint8_t {
  number_marker = 0,
  boolean_marker = 1,
  string_marker = 2,
  object_marker = 3,
  null_marker = 5,
  undefined_marker = 6,
  ecma_array_marker = 8,
  object_end_marker = 9,
  strict_array_marker = 10,
  date_marker = 11,
  long_string_marker = 12,
};

constexpr int max_depth = 16;

template <size_t LengthSize>
std::string read_string(ByteReader& reader) {
  return std::string(to_string_view(reader.read_bytes(reader.read_uint<LengthSize>())));
}

AmfValue read_value(ByteReader& reader, int depth);

AmfObject read_properties(ByteReader& reader, int depth) {
  AmfObject object;
  while (reader.is_valid()) {
    std::string name = read_string<2>(reader);
    if (name.empty() && !reader.get_remaining().empty() &&
        reader.get_remaining().front() == object_end_marker) {
      reader.read_uint<1>();
      break;
    }
    object.push_back({std::move(name), read_value(reader, depth + 1)});
  }
  return object;
}

AmfValue read_value(ByteReader& reader, int depth) {
  if (depth > max_depth) {
    reader.invalidate();
  }
  switch (reader.read_uint<1>()) {
    case number_marker:
      return std::bit_cast<double>(reader.read_uint<8>());
    case boolean_marker:
      return reader.read_uint<1>() != 0;
    case string_marker:
      return read_string<2>(reader);
    case long_string_marker:
      return read_string<4>(reader);
    case null_marker:
    case undefined_marker:
      return {};
    case ecma_array_marker:
      reader.read_uint<4>();
      return read_properties(reader, depth);
    case object_marker:
      return read_properties(reader, depth);
    case strict_array_marker: {
      AmfObject elements;
      for (uint64_t count = reader.read_uint<4>(); count > 0 && reader.is_valid(); --count) {
        elements.push_back({"", read_value(reader, depth + 1)});
      }
      return elements;
    }
    case date_marker: {
      const auto milliseconds = std::bit_cast<double>(reader.read_uint<8>());
      reader.read_uint<2>();
      return milliseconds;
    }
    default:
      reader.invalidate();
      return {};
  }
}

template <size_t LengthSize>
void write_string(ByteWriter& writer, std::string_view text) {
  writer.write_uint<LengthSize>(text.size());
  writer.write_bytes(to_byte_span(text));
}

void write_value(ByteWriter& writer, const AmfValue& value) {
  if (const auto* number = std::get_if<double>(&value)) {
    writer.write_uint<1>(number_marker);
    writer.write_uint<8>(std::bit_cast<uint64_t>(*number));
  } else if (const auto* boolean = std::get_if<bool>(&value)) {
    writer.write_uint<1>(boolean_marker);
    writer.write_uint<1>(*boolean ? 1 : 0);
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    if (text->size() > UINT16_MAX) {
      writer.write_uint<1>(long_string_marker);
      write_string<4>(writer, *text);
    } else {
      writer.write_uint<1>(string_marker);
      write_string<2>(writer, *text);
    }
  } else if (const auto* object = std::get_if<AmfObject>(&value)) {
    writer.write_uint<1>(object_marker);
    for (const AmfProperty& property : *object) {
      assert(property.name.size() <= UINT16_MAX);
      write_string<2>(writer, property.name);
      write_value(writer, property.value);
    }
    writer.write_uint<3>(object_end_marker);
  } else {
    writer.write_uint<1>(null_marker);
  }
}

}  // namespace

Result<std::vector<AmfValue>> parse_amf_values(ByteSpan bytes) {
  ByteReader reader(bytes);
  std::vector<AmfValue> values;
  while (!reader.get_remaining().empty()) {
    values.push_back(read_value(reader, 0));
  }
  if (!reader.is_valid()) {
    return make_error("AMF0 value {} is truncated, of an unsupported type or nested deeper than {}",
                      values.size(), max_depth);
  }
  return values;
}

Bytes serialize_amf_values(const std::vector<AmfValue>& values) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const AmfValue& value : values) {
    write_value(writer, value);
  }
  return bytes;
}

const AmfValue& get_amf_property(const AmfValue& object, std::string_view name) {
  static const AmfValue null_value;
  if (const auto* properties = std::get_if<AmfObject>(&object)) {
    for (const AmfProperty& property : *properties) {
      if (property.name == name) {
        return property.value;
      }
    }
  }
  return null_value;
}

std::string_view get_amf_string(const AmfValue& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr ? std::string_view(*text) : std::string_view();
}

double get_amf_number(const AmfValue& value) {
  const auto* number = std::get_if<double>(&value);
  return number != nullptr ? *number : 0;
}

}  // namespace zephyr
