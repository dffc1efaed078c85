#pragma once

#include <cstdint>
#include <cstring>
#include <string>

namespace eagerpipe {

/// A position in a directory, whose files are ordered by modification time and then by name. This is stored data.
struct FileCursor {
  static constexpr uint64_t kWholeFile = UINT64_MAX;

  int64_t modification_time_ns = 0;
  /// Empty if the input was no directory.
  std::string name;
  /// In the decompressed content; kWholeFile after its end.
  uint64_t offset = 0;

  bool operator<(const FileCursor& other) const {
    // tcpdump numbers its files without leading zeros.
    return modification_time_ns != other.modification_time_ns ? modification_time_ns < other.modification_time_ns
                                                              : ::strverscmp(name.c_str(), other.name.c_str()) < 0;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(modification_time_ns, name, offset);
  }
};

}  // namespace eagerpipe
