#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

/// Action Message Format 0, the encoding of RTMP commands and FLV script tags.
namespace zephyr {

struct AmfProperty;
using AmfObject = std::vector<AmfProperty>;

/// Undefined parses as null, a date as a number, and an array as an object.
using AmfValue = std::variant<std::monostate, double, bool, std::string, AmfObject>;

struct AmfProperty {
  std::string name;
  AmfValue value;

  bool operator==(const AmfProperty&) const = default;
};

Result<std::vector<AmfValue>> parse_amf_values(ByteSpan bytes);
Bytes serialize_amf_values(const std::vector<AmfValue>& values);

/// These return null, an empty string or 0 if the value is absent or has another type.
const AmfValue& get_amf_property(const AmfValue& object, std::string_view name);
std::string_view get_amf_string(const AmfValue& value);
double get_amf_number(const AmfValue& value);

}  // namespace zephyr
