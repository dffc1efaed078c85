#include "stages/classification/text_set.h"

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr uint64_t kBase = 0x9e3779b97f4a7c15;
constexpr size_t kMaxHeadBytes = 8;

uint8_t get_coefficient(char character) {
  return static_cast<uint8_t>(to_lowercase(character));
}

uint64_t compute_polynomial(std::string_view text) {
  uint64_t polynomial = 0;
  for (const char character : text) {
    polynomial = polynomial * kBase + get_coefficient(character);
  }
  return polynomial;
}

}  // namespace

size_t TextSet::Hash::operator()(std::string_view text) const {
  return (*this)(HashedText{text, compute_polynomial(text)});
}

size_t TextSet::Hash::operator()(HashedText key) const {
  return absl::HashOf(key.polynomial);
}

bool TextSet::Equal::operator()(std::string_view element, std::string_view text) const {
  return equals_ignoring_case(element, text);
}

TextSet::TextSet(std::vector<std::string> texts) : head_bytes_(kMaxHeadBytes) {
  for (const std::string& text : texts) {
    head_bytes_ = std::min(head_bytes_, text.size());
    has_size_.resize(std::max(has_size_.size(), text.size() + 1));
    has_size_[text.size()] = true;
  }
  texts_.reserve(texts.size());
  for (std::string& text : texts) {
    first_bytes_.set(get_coefficient(text[0]));
    heads_.insert(compute_polynomial(std::string_view(text).substr(0, head_bytes_)));
    texts_.insert(std::move(text));
  }
}

TextSet::Match TextSet::find_whole(std::string_view text) const {
  return has_size(text.size()) && texts_.contains(text) ? Match(text) : std::nullopt;
}

TextSet::Match TextSet::find_prefix(std::string_view text) const {
  uint64_t polynomial = compute_polynomial(text.substr(0, head_bytes_));
  if (text.size() < head_bytes_ || !heads_.contains(polynomial)) {
    return std::nullopt;
  }
  for (size_t size = head_bytes_;; ++size) {
    if (has_size(size) && texts_.contains(HashedText{text.substr(0, size), polynomial})) {
      return text.substr(0, size);
    }
    if (size == text.size() || size >= has_size_.size()) {
      return std::nullopt;
    }
    polynomial = polynomial * kBase + get_coefficient(text[size]);
  }
}

TextSet::Match TextSet::find_suffix(std::string_view text) const {
  uint64_t polynomial = 0;
  uint64_t power = 1;
  for (size_t size = 0;; ++size, power *= kBase) {
    const std::string_view suffix = text.substr(text.size() - size);
    if (has_size(size) && texts_.contains(HashedText{suffix, polynomial})) {
      return suffix;
    }
    if (size == text.size() || size >= has_size_.size()) {
      return std::nullopt;
    }
    polynomial += power * get_coefficient(text[text.size() - size - 1]);
  }
}

TextSet::Match TextSet::find_substring(std::string_view text) const {
  if (has_size(0)) {
    return text.substr(0, 0);
  }
  for (size_t index = 0; index + head_bytes_ <= text.size(); ++index) {
    if (first_bytes_[get_coefficient(text[index])]) {
      if (const Match match = find_prefix(text.substr(index))) {
        return match;
      }
    }
  }
  return std::nullopt;
}

}  // namespace eagerpipe
