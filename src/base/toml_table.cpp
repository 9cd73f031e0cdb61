#include "base/toml_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

std::string format_value(const toml::node& node) {
  if (node.is_table()) {
    return "a table";
  }
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
}

}  // namespace

toml::table parse_toml_text(std::string_view text, std::string_view file_name) {
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    throw_error("{}:{}: {}", file_name, error.source().begin.line, error.description());
  }
}

toml::table read_toml_file(const std::filesystem::path& path) {
  return parse_toml_text(read_file(path), path.string());
}

void apply_toml_override(toml::table& root, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos || separator == 0) {
    throw_error(R"(--set "{}" is invalid; expected KEY=VALUE)", assignment);
  }
  std::vector<std::string> keys = absl::StrSplit(std::string(assignment.substr(0, separator)), '.');
  const std::string last_key = keys.back();
  keys.pop_back();
  toml::table* table = &root;
  for (const std::string& key : keys) {
    table = table->emplace<toml::table>(key).first->second.as_table();
    if (table == nullptr) {
      throw_error(R"(--set "{}" is invalid; {} is not a table)", assignment, key);
    }
  }
  const std::string_view value = assignment.substr(separator + 1);
  try {
    toml::parse(fmt::format("value = {}", value))["value"].visit(
        [&](auto& node) { table->insert_or_assign(last_key, node); });
  } catch (const toml::parse_error&) {
    table->insert_or_assign(last_key, std::string(value));
  }
}

TomlTable::TomlTable(const toml::table& table, std::string path)
    : table_(&table), path_(std::move(path)) {}

const toml::node* TomlTable::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

std::optional<bool> TomlTable::find_bool(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_boolean()) {
    throw_key_error(key, fmt::format("is {}; expected true or false", format_value(*node)));
  }
  return node == nullptr ? std::nullopt : node->value<bool>();
}

std::optional<std::string> TomlTable::find_string(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_string()) {
    throw_key_error(key, fmt::format("is {}; expected a string", format_value(*node)));
  }
  return node == nullptr ? std::nullopt : node->value<std::string>();
}

std::optional<int64_t> TomlTable::find_integer(std::string_view key, int64_t minimum,
                                               int64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    throw_key_error(key, fmt::format("is {}; expected an integer from {} to {}",
                                     format_value(*node), minimum, maximum));
  }
  return value;
}

std::optional<double> TomlTable::find_number(std::string_view key, double minimum, double maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const std::optional<double> value = node->value<double>();
  const bool is_in_range = value && *value >= minimum && *value <= maximum;
  if (!is_in_range) {
    throw_key_error(key, fmt::format("is {}; expected a number from {} to {}", format_value(*node),
                                     minimum, maximum));
  }
  return value;
}

std::optional<std::vector<std::string>> TomlTable::find_strings(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const toml::array* array = node->as_array();
  if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_string)) {
    throw_key_error(key, fmt::format("is {}; expected an array of strings", format_value(*node)));
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) {
    values.push_back(element.as_string()->get());
  }
  return values;
}

std::optional<size_t> TomlTable::find_choice(std::string_view key,
                                             const std::vector<std::string_view>& choices) {
  const std::optional<std::string> value = find_string(key);
  if (!value) {
    return std::nullopt;
  }
  const auto choice = std::ranges::find(choices, *value);
  if (choice == choices.end()) {
    throw_key_error(key, fmt::format(R"(is "{}"; expected one of: {})",
                                     absl::Utf8SafeCHexEscape(*value), fmt::join(choices, ", ")));
  }
  return choice - choices.begin();
}

template <typename T>
T TomlTable::require_value(std::string_view key, std::optional<T> value) const {
  if (!value) {
    throw_key_error(key, "is missing");
  }
  return std::move(*value);
}

std::string TomlTable::get_string(std::string_view key) {
  return require_value(key, find_string(key));
}

int64_t TomlTable::get_integer(std::string_view key, int64_t minimum, int64_t maximum) {
  return require_value(key, find_integer(key, minimum, maximum));
}

double TomlTable::get_number(std::string_view key, double minimum, double maximum) {
  return require_value(key, find_number(key, minimum, maximum));
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) {
  return require_value(key, find_strings(key));
}

TomlTable TomlTable::get_table(std::string_view key) {
  static const toml::table empty_table;
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_table()) {
    throw_key_error(key, fmt::format("is not a table; expected [{}]", format_key(key)));
  }
  return TomlTable(node == nullptr ? empty_table : *node->as_table(), format_key(key));
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) {
  std::vector<TomlTable> tables;
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return tables;
  }
  const toml::array* array = node->as_array();
  if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_table)) {
    throw_key_error(key, fmt::format("is not an array of tables; expected [[{}]]", key));
  }
  for (const toml::node& element : *array) {
    tables.emplace_back(*element.as_table(), fmt::format("{}[{}]", format_key(key), tables.size()));
  }
  return tables;
}

void TomlTable::reject_unknown_keys() const {
  for (const auto& [key, node] : *table_) {
    if (!known_keys_.contains(key.str())) {
      throw_key_error(key.str(), fmt::format("is an unknown key; known keys: {}",
                                             fmt::join(known_keys_, ", ")));
    }
  }
}

std::string TomlTable::format_key_error(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_->get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_->source();
  if (source.path) {
    return fmt::format("{}:{}: {} {}", *source.path, source.begin.line, format_key(key), problem);
  }
  return fmt::format("{} {}", format_key(key), problem);
}

void TomlTable::throw_key_error(std::string_view key, std::string_view problem) const {
  throw_error("{}", format_key_error(key, problem));
}

std::string TomlTable::format_key(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".",
                     absl::Utf8SafeCHexEscape(std::string(key)));
}

}  // namespace zephyr
