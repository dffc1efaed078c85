#include "stages/decode/file_settings.h"

#include <algorithm>

#include <fmt/format.h>

#include "stages/events/settings_reader.h"

namespace eagerpipe {
namespace {

/// Returns whether the list setting `name` has each of `choices`.
template <size_t kCount>
std::array<bool, kCount> read_choices(SettingsReader& reader, const std::string& name,
                                      const std::array<std::string_view, kCount>& choices,
                                      std::vector<std::string> elements) {
  reader.read_texts(name, elements);
  std::array<bool, kCount> is_selected{};
  for (const std::string& element : elements) {
    const size_t index = std::ranges::find(choices, element) - choices.begin();
    if (index == kCount) {
      throw std::invalid_argument(fmt::format("setting {} of stage decode has {:?}; its elements can be {}", name,
                                              element, fmt::join(choices, ", ")));
    }
    is_selected[index] = true;
  }
  return is_selected;
}

}  // namespace

FileSettings read_file_settings(SettingsReader& reader) {
  const auto protocols = read_choices<3>(reader, "file_protocols", {"http", "smb", "smtp"}, {"smb", "smtp"});
  const auto hashes = read_choices<2>(reader, "extra_file_hashes", {"md5", "sha1"}, {});
  return {protocols[0], protocols[1], protocols[2], hashes[0], hashes[1]};
}

}  // namespace eagerpipe
