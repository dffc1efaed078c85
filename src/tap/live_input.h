// Inputs that cannot be read again, or that never end. Each runs on its own thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <string>

#include "base/identifiers.h"
#include "tap/spool_writer.h"

namespace eagerpipe {

struct LiveContext {
  SpoolWriter& writer;
  /// Where an earlier process stopped.
  const FileCursor& cursor;
  /// The user has asked the tap to end its streams.
  const std::atomic<bool>& is_stopping;
  /// Reports damaged input, which does not end the stream.
  std::function<void(const std::string& message)> report_damage;
};

/// Reads the input to its end, or until it is asked to stop. Throws Error.
using LiveInput = std::function<void(const LiveContext& context)>;

// These throw Error if the input cannot be used.

/// A FIFO or device; "-" is stdin.
LiveInput open_pipe_input(const std::string& path);
/// The files of a directory, oldest first. With `is_followed`, a file is read once a newer one exists, without end.
LiveInput open_directory_input(const std::filesystem::path& directory, bool is_followed);
/// PCAP-over-IP: one TCP connection, or with `is_followed` one after another.
LiveInput open_connecting_input(const Address& address, bool is_followed);
LiveInput open_listening_input(const Address& address, bool is_followed, bool is_remote_allowed);
/// `filter` is a pcap-filter(7) expression, or empty.
LiveInput open_interface_input(const std::string& name, const std::string& filter);

}  // namespace eagerpipe
