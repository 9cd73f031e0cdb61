#include "relay/relay_settings.h"

#include <sstream>

#include "base/digest.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

/// The clock reads this file at each call, so a change of its content needs no reload.
constexpr std::string_view wall_offset_key = "clock.wall_offset_file";

std::string format_setting(const toml::node& node, bool names_files) {
  std::ostringstream text;
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) {
      text << format_setting(element, names_files) << ',';
    }
    return text.str();
  }
  if (names_files && node.is_string()) {
    // A pipe cannot be read a second time.
    const std::filesystem::path file = resolve_setting_path(node, node.as_string()->get());
    if (std::error_code error; std::filesystem::is_regular_file(file, error)) {
      return format_hex_bytes(compute_sha256(to_byte_span(read_file(file))));
    }
  }
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
}

void add_settings(const toml::table& table, const std::string& prefix, Settings& settings) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (const toml::table* child = node.as_table()) {
      add_settings(*child, key + ".", settings);
    } else {
      const bool names_files = key.ends_with("_file") || key.ends_with("_files");
      settings[key] = format_setting(node, names_files && key != wall_offset_key);
    }
  }
}

}  // namespace

Settings collect_settings(const toml::table& document) {
  Settings settings;
  add_settings(document, "", settings);
  return settings;
}

std::vector<std::string> list_changed_keys(const Settings& previous, const Settings& next) {
  Settings difference;
  std::ranges::set_symmetric_difference(previous, next,
                                        std::inserter(difference, difference.end()));
  std::vector<std::string> keys;
  std::ranges::transform(difference, std::back_inserter(keys), &Settings::value_type::first);
  return keys;
}

std::filesystem::path resolve_setting_path(const toml::node& node, const std::string& value) {
  const toml::source_path_ptr& file = node.source().path;
  return file ? std::filesystem::path(*file).parent_path() / value : std::filesystem::path(value);
}

}  // namespace zephyr
