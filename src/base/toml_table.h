#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace zephyr {

/// These throw an error that names the file and line.
toml::table parse_toml_text(std::string_view text, std::string_view file_name);
toml::table read_toml_file(const std::filesystem::path& path);

/// Applies `KEY=VALUE` from the command line to `root`. KEY is dotted; a VALUE that is not a TOML
/// value is taken as a string.
void apply_toml_override(toml::table& root, std::string_view assignment);

/// Reads one table strictly. Every error is thrown as `FILE:LINE: PATH.KEY PROBLEM`. The
/// `toml::table` must outlive this view.
class TomlTable {
 public:
  /// `path` names the table in errors, such as `links[3]`; it is empty for the root.
  explicit TomlTable(const toml::table& table, std::string path = {});

  /// The `find` functions return nothing for an absent key, and the `get` functions throw.
  std::optional<bool> find_bool(std::string_view key);
  std::optional<std::string> find_string(std::string_view key);
  std::optional<int64_t> find_integer(std::string_view key, int64_t minimum, int64_t maximum);
  /// Accepts an integer too.
  std::optional<double> find_number(std::string_view key, double minimum, double maximum);
  std::optional<std::vector<std::string>> find_strings(std::string_view key);
  /// Returns the index in `choices` of the key's string value.
  std::optional<size_t> find_choice(std::string_view key,
                                    const std::vector<std::string_view>& choices);
  /// For a value of any other shape.
  const toml::node* find_node(std::string_view key);

  std::string get_string(std::string_view key);
  int64_t get_integer(std::string_view key, int64_t minimum, int64_t maximum);
  double get_number(std::string_view key, double minimum, double maximum);
  std::vector<std::string> get_strings(std::string_view key);

  /// An absent table reads as an empty one, and an absent array of tables as no tables.
  TomlTable get_table(std::string_view key);
  std::vector<TomlTable> get_tables(std::string_view key);

  /// Throws for a key that no accessor has asked for. Call it after the last accessor.
  void reject_unknown_keys() const;

  [[nodiscard]] std::string format_key_error(std::string_view key, std::string_view problem) const;
  [[noreturn]] void throw_key_error(std::string_view key, std::string_view problem) const;

 private:
  template <typename T>
  T require_value(std::string_view key, std::optional<T> value) const;
  [[nodiscard]] std::string format_key(std::string_view key) const;

  const toml::table* table_;
  std::string path_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace zephyr
