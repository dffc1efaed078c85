#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <toml++/toml.h>

#include "base/identifiers.h"
#include "base/settings.h"

namespace eagerpipe {

/// Reads values by dotted key from a TOML document. An absent key leaves the destination unchanged. A wrong value
/// throws Error (kBadConfiguration) that names the file, the key and the value.
class ConfigReader : public SettingVisitor {
 public:
  explicit ConfigReader(const std::filesystem::path& path);
  /// `path` names the document in errors, and relative paths start at its directory.
  ConfigReader(toml::table document, std::filesystem::path path);

  void visit(std::string_view key, bool& value) override;
  void visit(std::string_view key, std::string& value) override;
  void visit(std::string_view key, uint64_t& value, uint64_t min, uint64_t max) override;
  void visit(std::string_view key, Duration& value) override;
  void visit_choice(std::string_view key, size_t& index, std::initializer_list<std::string_view> names) override;
  /// Numbers are finite and not negative.
  void visit(std::string_view key, double& value);
  void visit(std::string_view key, std::vector<double>& values);
  void visit(std::string_view key, std::vector<std::string>& values);
  void visit(std::string_view key, std::filesystem::path& value);
  /// An address is "HOST:PORT", or "[HOST]:PORT" for IPv6.
  void visit(std::string_view key, std::vector<Address>& addresses);
  void visit(std::string_view key, Address& address);

  /// Returns the value, or null, and counts it and everything below it as read.
  const toml::node* take(std::string_view key);
  void require(std::string_view key) const;
  [[noreturn]] void reject(std::string_view key, std::string_view expectation) const;
  /// Returns KEY=VALUE for each value that was not read.
  std::vector<std::string> list_unread_values() const;
  void reject_unread_keys() const;

  const toml::table& get_document() const { return document_; }

 private:
  template <class T>
  void visit_scalar(std::string_view key, T& value, std::string_view expectation);
  template <class T>
  void visit_list(std::string_view key, std::vector<T>& values, std::string_view expectation);
  Address parse_address(std::string_view key, std::string_view text) const;
  void collect_unread_values(const toml::table& table, const std::string& prefix,
                             std::vector<std::string>& assignments) const;

  toml::table document_;
  std::filesystem::path path_;
  std::set<std::string, std::less<>> read_keys_;
};

/// Throws Error (kBadConfiguration).
toml::table parse_toml_file(const std::filesystem::path& path);
/// The same for the `text` that has been read from `path`.
toml::table parse_toml_text(std::string_view text, const std::filesystem::path& path);

/// Applies "KEY=VALUE", where KEY is dotted. A VALUE that is not TOML is a string. Throws Error (kBadConfiguration).
void apply_assignment(toml::table& document, std::string_view assignment);

/// The inverse of format_address; nothing if `text` is not HOST:PORT with a port from 1 to 65535.
std::optional<Address> parse_host_and_port(std::string_view text);
std::string format_toml(const toml::node& node);
toml::array to_toml_array(const std::vector<Address>& addresses);

template <class T>
toml::array to_toml_array(const std::vector<T>& values) {
  toml::array array;
  array.insert(array.end(), values.begin(), values.end());
  return array;
}

}  // namespace eagerpipe
