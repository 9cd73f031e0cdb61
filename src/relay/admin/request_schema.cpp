#include "relay/admin/request_schema.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "protocols/http/url_query.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 9> field_keywords{"type",    "enum",      "minimum",
                                                         "maximum", "minLength", "maxLength",
                                                         "default", "format",    "description"};

const json& resolve_reference(const json& document, const json& node) {
  return node.contains("$ref")
             ? document.at(json::json_pointer(node.at("$ref").get<std::string>().substr(1)))
             : node;
}

/// Text that is no value of `type` stays a string, for `check_value` to refuse.
json convert_text(const std::string& text, const json& type) {
  if (int64_t number = 0; type == "integer" && absl::SimpleAtoi(text, &number)) {
    return number;
  }
  return type == "boolean" && (text == "true" || text == "false") ? json(text == "true")
                                                                  : json(text);
}

Result<void> check_string(const std::string& text, const json& schema) {
  // JSON Schema counts code points.
  const auto length =
      std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xc0) != 0x80; });
  const auto minimum = schema.value<int64_t>("minLength", 0);
  const auto maximum = schema.value<int64_t>("maxLength", INT32_MAX);
  if (length < minimum || length > maximum) {
    return make_error("has {} characters; expected {} to {}", length, minimum, maximum);
  }
  if (schema.value("format", "") == "stream-name") {
    if (const Result<StreamName> name = StreamName::parse(text); !name) {
      return make_error("is invalid: {}", name.error().message);
    }
  }
  return {};
}

Result<void> check_value(const json& value, const json& schema) {
  if (const auto choices = schema.find("enum");
      choices != schema.end() && std::count(choices->begin(), choices->end(), value) == 0) {
    return make_error("must be one of {}", choices->dump());
  }
  if (schema.at("type") == "integer") {
    const auto minimum = schema.value<int64_t>("minimum", 0);
    const auto maximum = schema.value<int64_t>("maximum", int64_t{1} << 53);
    if (!value.is_number_integer() || value.get<double>() < static_cast<double>(minimum) ||
        value.get<double>() > static_cast<double>(maximum)) {
      return make_error("must be an integer from {} to {}", minimum, maximum);
    }
  } else if (schema.at("type") != value.type_name()) {
    return make_error("must be a {}", schema.at("type").get<std::string>());
  }
  return value.is_string() ? check_string(value.get_ref<const std::string&>(), schema)
                           : Result<void>();
}

/// Passes on each member of a JSON object, also a repeated one. No field has a structured value, so
/// the parsing ends at the first.
class BodyParser final : public json::json_sax_t {
 public:
  /// Returns false to end the parsing.
  using ReadMember = std::function<bool(const std::string& name, const json& value)>;

  explicit BodyParser(ReadMember read_member) : read_member_(std::move(read_member)) {}

  bool null() override { return read_value(nullptr); }
  bool boolean(bool value) override { return read_value(value); }
  bool number_integer(int64_t value) override { return read_value(value); }
  bool number_unsigned(uint64_t value) override { return read_value(value); }
  bool number_float(double value, const std::string& /*text*/) override {
    return read_value(value);
  }
  bool string(std::string& value) override { return read_value(std::move(value)); }
  bool binary(json::binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override {
    return !std::exchange(is_in_object_, true) || read_value(json::object());
  }
  bool key(std::string& name) override {
    name_ = std::move(name);
    return true;
  }
  bool end_object() override { return true; }
  bool start_array(size_t /*size*/) override { return read_value(json::array()); }
  bool end_array() override { return false; }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

 private:
  bool read_value(const json& value) { return is_in_object_ && read_member_(name_, value); }

  ReadMember read_member_;
  std::string name_;
  bool is_in_object_ = false;
};

}  // namespace

RequestSchema::RequestSchema(const json& document, const json& operation) {
  for (const json& reference : operation.value("parameters", json::array())) {
    const json& parameter = resolve_reference(document, reference);
    add_field(parameter.at("name"),
              {parameter.at("in"), parameter.value("required", false), parameter.at("schema")});
  }
  if (operation.contains("requestBody")) {
    const json& body = resolve_reference(
        document, operation.at("requestBody").at("content").at("application/json").at("schema"));
    const auto required_names = body.value("required", std::vector<std::string>());
    for (const auto& [name, schema] : body.at("properties").items()) {
      add_field(name, {"body", std::ranges::count(required_names, name) > 0, schema});
    }
  }
}

void RequestSchema::add_field(const std::string& name, Field field) {
  const json& type = field.schema.at("type");
  bool is_supported = type == "string" || type == "integer" || type == "boolean";
  for (const auto& item : field.schema.items()) {
    is_supported &= std::ranges::count(field_keywords, item.key()) > 0;
  }
  if (!is_supported || !fields_.emplace(name, std::move(field)).second) {
    throw_error("the OpenAPI field {} is repeated, or has an unsupported type or keyword", name);
  }
}

RequestSchema::Outcome RequestSchema::read_field(const std::string& location,
                                                 const std::string& name, const json& value,
                                                 AdminRequest& request) const {
  const auto field = fields_.find(name);
  if (field == fields_.end() || field->second.location != location) {
    std::vector<std::string> known_fields;
    known_fields.reserve(fields_.size());
    for (const auto& [known_name, known] : fields_) {
      known_fields.push_back(fmt::format("{} ({})", known_name, known.location));
    }
    return std::unexpected(
        make_field_error(name.substr(0, StreamName::max_length),
                         fmt::format("is not a {} field of this request, whose fields are [{}]",
                                     location, fmt::join(known_fields, ", "))));
  }
  const json& schema = field->second.schema;
  const json typed_value = location == "body" ? value : convert_text(value, schema.at("type"));
  if (const Result<void> result = check_value(typed_value, schema); !result) {
    return std::unexpected(make_field_error(name, result.error().message));
  }
  if (!request.fields.emplace(name, typed_value).second) {
    return std::unexpected(make_field_error(name, "is given twice"));
  }
  return {};
}

RequestSchema::Outcome RequestSchema::read_query(std::string_view query,
                                                 AdminRequest& request) const {
  const std::vector<std::string> parameters =
      absl::StrSplit(std::string(query), '&', absl::SkipEmpty());
  for (const std::string& parameter : parameters) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    if (Outcome outcome = read_field("query", decode_url_component(parts.first),
                                     decode_url_component(parts.second), request);
        !outcome) {
      return outcome;
    }
  }
  return {};
}

RequestSchema::Outcome RequestSchema::read_body(const std::string& body,
                                                AdminRequest& request) const {
  Outcome outcome;
  BodyParser parser([&](const std::string& name, const json& value) {
    outcome = read_field("body", name, value, request);
    return outcome.has_value();
  });
  if (!body.empty() && !json::sax_parse(body, &parser) && outcome) {
    return std::unexpected(make_field_error("body", "must be a JSON object in UTF-8"));
  }
  return outcome;
}

std::expected<AdminRequest, AdminResponse> RequestSchema::parse_request(
    const std::map<std::string, std::string>& path_values, std::string_view query,
    const std::string& body) const {
  AdminRequest request;
  Outcome outcome = read_query(query, request);
  if (outcome) {
    outcome = read_body(body, request);
  }
  for (const auto& [name, text] : path_values) {
    if (outcome) {
      outcome = read_field("path", name, decode_url_component(text), request);
    }
  }
  if (!outcome) {
    return std::unexpected(outcome.error());
  }
  for (const auto& [name, field] : fields_) {
    if (field.schema.contains("default")) {
      request.fields.emplace(name, field.schema.at("default"));
    } else if (field.is_required && !request.fields.contains(name)) {
      return std::unexpected(make_field_error(name, "is required"));
    }
  }
  return request;
}

}  // namespace zephyr
