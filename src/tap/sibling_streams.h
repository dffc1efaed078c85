#pragma once

#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "eagerpipe/stream.h"
#include "tap/live_input.h"

namespace eagerpipe {

/// The streams `NAME#2`, `NAME#3` and so on, in which an input with several sources sends all but the first. Its thread
/// adds their inputs, and the event loop takes them.
class SiblingStreams {
 public:
  using Inputs = std::vector<std::pair<std::string, LiveInput>>;

  /// The limit of an input's streams, and the longest first name with which all their names are valid.
  static constexpr size_t kMaxStreamCount = 256;
  static constexpr size_t kMaxFirstNameBytes = kMaxNameBytes - std::string_view("#256").size();

  /// `has_spool` says whether an earlier tap has left a spool of a name; nothing if it has never used that name.
  SiblingStreams(std::string stream_name, const std::function<std::optional<bool>(const std::string& name)>& has_spool)
      : stream_name_(std::move(stream_name)) {
    for (size_t number = 2; const std::optional<bool> is_spooled = has_spool(get_stream_name(number)); ++number) {
      last_spooled_number_ = *is_spooled ? number : last_spooled_number_;
    }
  }

  std::string get_stream_name(size_t number) const { return stream_name_ + '#' + std::to_string(number); }
  /// The highest number with a spool of an earlier tap, or 1.
  size_t get_last_spooled_number() const { return last_spooled_number_; }

  void add_input(size_t number, LiveInput input) {
    const std::scoped_lock lock(mutex_);
    inputs_.emplace_back(get_stream_name(number), std::move(input));
  }

  /// Returns each added input once, with its stream's name.
  Inputs take_inputs() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(inputs_, {});
  }

 private:
  std::string stream_name_;
  size_t last_spooled_number_ = 1;
  std::mutex mutex_;
  Inputs inputs_;
};

}  // namespace eagerpipe
