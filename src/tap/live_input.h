// Inputs that cannot be read again, or that never end. Each runs on its own thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "eagerpipe/stream.h"
#include "tap/reporter.h"
#include "tap/spool_writer.h"

namespace eagerpipe {

/// Between the sources of one stream; well below the timeouts of flows.
inline constexpr Duration kMaxPacketTimeDifference = 20s;
/// More than the kernel buffers of a pipe, or of both ends of a connection, hold.
inline constexpr uint64_t kMaxKernelBufferBytes = 16U << 20;

/// An input with several sources sends all but the first in the sibling streams `NAME#2`, `NAME#3` and so on. These are
/// the limit of its streams, and the longest first name with which all their names are valid.
inline constexpr size_t kMaxInputStreamCount = 256;
inline constexpr size_t kMaxFirstNameBytes = kMaxNameBytes - std::string_view("#256").size();

inline std::string get_sibling_name(const std::string& stream_name, size_t number) {
  return stream_name + '#' + std::to_string(number);
}

class FileLedger;
struct LiveInput;

struct Siblings {
  std::string first_name;
  /// The highest number with a spool of an earlier tap, or 1.
  size_t last_spooled_number = 1;
  /// Starts a stream. Any thread may call it.
  std::function<void(std::string name, LiveInput input)> add_stream;
};

struct LiveContext {
  SpoolWriter& writer;
  /// Null unless the input is a directory.
  FileLedger* ledger;
  /// The user has asked the tap to end its streams.
  const std::atomic<bool>& is_stopping;
  /// Damaged input is reported here, and does not end the stream.
  Reporter& reporter;
  Siblings siblings{};
};

struct LiveInput {
  enum class Kind : uint8_t {
    /// A pipe, connections or an interface.
    kStream,
    /// A further source of such an input. Its stream has no generation until it has a packet.
    kSibling,
    kDirectory,
    kFollowedDirectory,
  };

  Kind kind = Kind::kStream;
  /// Reads the input to its end, or until it is asked to stop. Throws Error.
  std::function<void(const LiveContext& context)> read;

  bool is_directory() const { return kind == Kind::kDirectory || kind == Kind::kFollowedDirectory; }
};

// These throw Error if the input cannot be used.

/// A FIFO or device; "-" is stdin.
LiveInput open_pipe_input(const std::string& path);
/// What the ledger lacks of a directory's files, oldest first. With `is_followed`, also what is added later.
LiveInput open_directory_input(const std::filesystem::path& directory, bool is_followed);
/// PCAP-over-IP: one TCP connection, or with `is_followed` any number. A listener gives each source its own stream.
LiveInput open_connecting_input(const Address& address, bool is_followed);
LiveInput open_listening_input(const Address& address, bool is_followed, bool is_remote_allowed);
/// Merges the interfaces' packets in time order. `filter` is a pcap-filter(7) expression, or empty.
LiveInput open_interface_input(const std::vector<std::string>& names, const std::string& filter, int lane_count);

}  // namespace eagerpipe
