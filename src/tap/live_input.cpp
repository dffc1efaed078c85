#include "tap/live_input.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <thread>

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include "base/error.h"
#include "capture/input_reader.h"
#include "runtime/socket_address.h"
#include "runtime/socket_options.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr size_t kReadBytes = 256U << 10;
/// The writer of a pipe usually gets the same signal, and then flushes its buffer.
constexpr Duration kStopGracePeriod = 1s;
constexpr Duration kPollInterval = 500ms;

enum class FileKind : uint8_t { kOnlyStream, kOneOfStreams, kRegularFile };

/// Spools one capture file. A request to stop interrupts it unless it is a regular file.
void read_capture(const LiveContext& context, InputReader& reader, const std::string& name, FileKind kind,
                  FileCursor cursor = {}) {
  SpoolWriter& writer = context.writer;
  writer.start_file(kind == FileKind::kOnlyStream, std::move(cursor));
  std::string read_error;
  TimePoint stop_time = TimePoint::max();
  for (bool is_at_end = false; !is_at_end && Clock::now() < stop_time;) {
    if (kind == FileKind::kRegularFile || reader.wait_until_readable(writer.run_timers())) {
      size_t size = 0;
      try {
        size = reader.read(writer.get_space(kReadBytes));
      } catch (const Error& error) {
        read_error = error.what();
      }
      writer.commit(size);
      is_at_end = size == 0;
    }
    if (context.is_stopping && kind != FileKind::kRegularFile) {
      stop_time = std::min(stop_time, Clock::now() + kStopGracePeriod);
    }
  }
  const std::string damage = writer.end_file(stop_time != TimePoint::max());
  if (!read_error.empty() || !damage.empty()) {
    context.report_damage(read_error.empty() ? fmt::format("{:?}: {}", name, damage) : read_error);
  }
}

void wait_for_poll_interval(const LiveContext& context) {
  for (const TimePoint end = Clock::now() + kPollInterval; Clock::now() < end && !context.is_stopping;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(context.writer.run_timers()));
  }
}

/// tcpdump numbers its files without leading zeros.
bool is_before(const FileCursor& left, const FileCursor& right) {
  return left.modification_time_ns != right.modification_time_ns
             ? left.modification_time_ns < right.modification_time_ns
             : ::strverscmp(left.name.c_str(), right.name.c_str()) < 0;
}

/// Returns the files that have bytes after `cursor`, oldest first, with the offsets of those bytes.
std::vector<FileCursor> list_unread_files(const fs::path& directory, const FileCursor& cursor) {
  std::vector<FileCursor> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    struct stat status {};
    FileCursor file{.name = entry.path().filename()};
    if (!file.name.starts_with('.') && ::stat(entry.path().c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      file.modification_time_ns = status.st_mtim.tv_sec * int64_t{1'000'000'000} + status.st_mtim.tv_nsec;
      file.offset = is_before(cursor, file) ? 0 : is_before(file, cursor) ? FileCursor::kWholeFile : cursor.offset;
      if (file.offset != FileCursor::kWholeFile) {
        files.push_back(std::move(file));
      }
    }
  }
  std::ranges::sort(files, is_before);
  return files;
}

void read_directory_file(const LiveContext& context, const fs::path& path, const FileCursor& cursor) {
  std::optional<InputReader> reader;
  try {
    reader.emplace(path);
  } catch (const Error& error) {
    context.report_damage(error.what());
    return;
  }
  read_capture(context, *reader, path, FileKind::kRegularFile, cursor);
}

[[noreturn]] void throw_socket_error(std::string_view action, const Address& address, const char* cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot {} {}: {}", action, format_address(address), cause));
}

SocketAddress require_address(const Address& address) {
  const SocketAddress resolved = resolve_address(address);
  if (resolved.error != nullptr) {
    throw_socket_error("resolve", address, resolved.error);
  }
  return resolved;
}

void read_connection(const LiveContext& context, FileDescriptor socket, const Address& address, bool is_followed) {
  // Detects a peer that has vanished within about a minute.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  InputReader reader(format_address(address), socket.get());
  read_capture(context, reader, format_address(address), is_followed ? FileKind::kOneOfStreams : FileKind::kOnlyStream);
}

FileDescriptor connect_socket(const Address& address) {
  const SocketAddress peer = require_address(address);
  FileDescriptor socket(::socket(peer.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  set_socket_option(socket, IPPROTO_TCP, TCP_SYNCNT, 2);
  if (::connect(socket.get(), peer.get(), peer.size) != 0) {
    throw_socket_error("connect to", address, std::strerror(errno));
  }
  return socket;
}

}  // namespace

LiveInput open_pipe_input(const std::string& path) {
  // Opening a FIFO waits for its writer, so it is left to the input's thread.
  return [path](const LiveContext& context) {
    InputReader reader(path);
    read_capture(context, reader, path == "-" ? "stdin" : path, FileKind::kOnlyStream);
  };
}

LiveInput open_directory_input(const fs::path& directory, bool is_followed) {
  if (std::error_code error; fs::directory_iterator(directory, error) == fs::directory_iterator() && !is_followed) {
    throw Error(ExitCode::kBadInput,
                fmt::format("cannot read {}: {}", directory.string(), error ? error.message() : "it is empty"));
  }
  return [directory, is_followed](const LiveContext& context) {
    FileCursor cursor = context.cursor;
    if (!cursor.name.empty()) {
      fmt::print(stderr, "eagerpipe: continuing from {:?}\n", (directory / cursor.name).string());
    }
    do {
      const std::vector<FileCursor> files = list_unread_files(directory, cursor);
      // The newest file of a followed directory is still being written.
      for (size_t index = 0; index + (is_followed ? 1 : 0) < files.size() && !context.is_stopping; ++index) {
        read_directory_file(context, directory / files[index].name, files[index]);
        cursor = files[index];
        cursor.offset = FileCursor::kWholeFile;
      }
      // Packet time must not advance meanwhile: the newest file has packets that are not sent yet.
      std::this_thread::sleep_for(is_followed ? kPollInterval : 0s);
    } while (is_followed && !context.is_stopping);
  };
}

LiveInput open_connecting_input(const Address& address, bool is_followed) {
  if (!is_followed) {
    return [address, socket = std::make_shared<FileDescriptor>(connect_socket(address))](const LiveContext& context) {
      read_connection(context, std::move(*socket), address, false);
    };
  }
  return [address](const LiveContext& context) {
    for (std::string last_error; !context.is_stopping; wait_for_poll_interval(context)) {
      FileDescriptor socket;
      try {
        socket = connect_socket(address);
      } catch (const Error& error) {
        if (std::exchange(last_error, error.what()) != error.what()) {
          fmt::print(stderr, "eagerpipe: waiting: {}\n", last_error);
        }
        continue;
      }
      last_error.clear();
      read_connection(context, std::move(socket), address, true);
    }
  };
}

LiveInput open_listening_input(const Address& address, bool is_followed, bool is_remote_allowed) {
  const SocketAddress local = require_address(address);
  if (!is_loopback_host(local.to_address().host) && !is_remote_allowed) {
    throw Error(ExitCode::kUsage, fmt::format("PCAP-over-IP has no encryption or authentication, so listening on {}, "
                                              "beyond loopback, needs --allow-plaintext",
                                              format_address(address)));
  }
  const auto listener = std::make_shared<FileDescriptor>(::socket(local.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  set_socket_option(*listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(listener->get(), local.get(), local.size) != 0 || ::listen(listener->get(), 1) != 0) {
    throw_socket_error("listen on", address, std::strerror(errno));
  }
  return [address, listener, is_followed](const LiveContext& context) {
    for (bool is_done = false; !is_done && !context.is_stopping;) {
      pollfd request{.fd = listener->get(), .events = POLLIN};
      const bool is_ready = ::poll(&request, 1, context.writer.run_timers()) > 0;
      if (FileDescriptor socket(is_ready ? ::accept4(request.fd, nullptr, nullptr, SOCK_CLOEXEC) : -1);
          socket.is_valid()) {
        read_connection(context, std::move(socket), address, is_followed);
        is_done = !is_followed;
      }
    }
  };
}

}  // namespace eagerpipe
