#include "stages/classification/url_redaction.h"

#include <array>
#include <utility>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kReplacement = "REDACTED";
constexpr size_t kNotFound = std::string_view::npos;

/// A value can be another URL or a JSON object with a password of its own, so percent escapes nest.
struct UrlCharacter {
  char value = 0;
  /// How often it was escaped.
  size_t depth = 0;
  size_t end_offset = 0;
};

/// Past the end of `text`, the value is 0.
UrlCharacter decode_character(std::string_view text, size_t offset) {
  UrlCharacter character{offset < text.size() ? text[offset] : '\0', 0, offset + 1};
  while (character.value == '%' && character.end_offset + 2 <= text.size()) {
    const auto code = parse_integer<uint8_t>(text.substr(character.end_offset, 2), 16);
    if (!code) {
      break;
    }
    character = {static_cast<char>(*code), character.depth + 1, character.end_offset + 2};
  }
  return character;
}

bool is_secret_name(std::string_view name) {
  constexpr auto kParts =
      std::to_array<std::string_view>({"pass", "pwd", "psw", "secret", "token", "credential", "apikey", "api_key",
                                       "api-key", "authoriz", "session", "sessid", "signature"});
  constexpr auto kLastWords = std::to_array<std::string_view>({"pw", "pin", "otp", "jwt", "sid", "sig"});
  const std::string_view trimmed = name.substr(0, name.find_last_not_of("\"]") + 1);
  return trimmed.ends_with("key") || trimmed.ends_with("auth") ||
         std::ranges::count(kLastWords, trimmed.substr(trimmed.find_last_of("\"[_-.") + 1)) > 0 ||
         std::ranges::any_of(kParts, [&](std::string_view part) { return name.find(part) != kNotFound; });
}

/// Returns the offset of the first secret value in `parameter`, which has no '&', or kNotFound.
size_t find_secret_value(std::string_view parameter) {
  std::string name;
  for (size_t offset = 0; offset < parameter.size();) {
    const auto [character, depth, end_offset] = decode_character(parameter, offset);
    offset = end_offset;
    const bool ends_name = character == '=' || (character == ':' && name.ends_with('"'));
    if (ends_name && is_secret_name(name)) {
      return offset;
    }
    if (ends_name || std::string_view("?&;#/").find(character) != kNotFound) {
      name.clear();
    } else {
      name += to_lowercase(character);
    }
  }
  return kNotFound;
}

/// Returns the password if "user:password@" follows `previous` in `url`, or an empty view. The authority ends at one of
/// `delimiters` that is escaped no more often than `previous`.
std::string_view find_password(std::string_view url, UrlCharacter previous, std::string_view delimiters) {
  std::string_view password;
  size_t start = kNotFound;
  for (size_t offset = previous.end_offset; offset < url.size();) {
    const UrlCharacter character = decode_character(url, offset);
    // A colon before two slashes ends a scheme, not a user name.
    const bool follows_scheme = offset == start && previous.value != '/' && character.value == '/' &&
                                decode_character(url, character.end_offset).value == '/';
    if (follows_scheme || (character.depth <= previous.depth && delimiters.find(character.value) != kNotFound)) {
      break;
    }
    if (character.value == ':' && start == kNotFound) {
      start = character.end_offset;
    } else if (character.value == '@' && start != kNotFound) {
      password = url.substr(start, offset - start);
    }
    offset = character.end_offset;
  }
  return password;
}

/// An authority follows two slashes. Without a scheme, it starts `url` or a parameter's value.
std::string redact_authorities(std::string_view url) {
  std::string output;
  size_t copied_bytes = 0;
  bool is_in_query = false;
  for (UrlCharacter previous, current; current.end_offset < url.size();
       previous = std::exchange(current, decode_character(url, std::max(current.end_offset, copied_bytes)))) {
    is_in_query |= current.value == '?';
    std::string_view password;
    if (previous.value == '/' && current.value == '/') {
      password = find_password(url, current, is_in_query ? "/?#&" : "/?#");
    } else if ((current.end_offset == 0 || current.value == '=') &&
               !starts_with_ignoring_case(url.substr(current.end_offset), "mailto")) {
      password = find_password(url, current, "/?#&=");
    }
    if (!password.empty()) {
      const size_t offset = password.data() - url.data();
      output.append(url.substr(copied_bytes, offset - copied_bytes)).append(kReplacement);
      copied_bytes = offset + password.size();
      // The name of a secret parameter was replaced too, and its value can continue after the '@'.
      if (is_in_query && find_secret_value(password) != kNotFound) {
        copied_bytes = std::min(url.find('&', copied_bytes), url.size());
      }
    }
  }
  return output.append(url.substr(copied_bytes));
}

}  // namespace

std::string redact_passwords(std::string_view url) {
  std::string output;
  const std::string without_passwords = redact_authorities(url);
  url = without_passwords;
  while (!url.empty()) {
    const std::string_view parameter = url.substr(0, url.find('&'));
    const size_t value_offset = find_secret_value(parameter);
    output.append(parameter.substr(0, value_offset)).append(value_offset < parameter.size() ? kReplacement : "");
    output.append(url.substr(parameter.size(), 1));
    url.remove_prefix(std::min(parameter.size() + 1, url.size()));
  }
  return output;
}

}  // namespace eagerpipe
