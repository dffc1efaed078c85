#include "bench/hosts/process_statistics.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/file_descriptor.h"

namespace eagerpipe::bench {
namespace {

struct SocketQueue {
  uint32_t inode;
  uint64_t byte_count;
};

/// The counters of /proc/net/tcp, through sock_diag, which is many times faster with 100,000 sockets.
void list_socket_queues(uint8_t family, std::vector<SocketQueue>& queues) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_states = 1U << TCP_ESTABLISHED | 1U << TCP_CLOSE_WAIT}};
  alignas(nlmsghdr) char buffer[32U << 10];
  for (ssize_t size = send(netlink.get(), &request, sizeof request, 0); size >= 0;) {
    size = recv(netlink.get(), buffer, sizeof buffer, 0);
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer); size > 0 && NLMSG_OK(header, size);
         header = NLMSG_NEXT(header, size)) {
      if (header->nlmsg_type != SOCK_DIAG_BY_FAMILY) {
        return;
      }
      const auto* entry = static_cast<const inet_diag_msg*>(NLMSG_DATA(header));
      queues.push_back({entry->idiag_inode, uint64_t{entry->idiag_rqueue} + entry->idiag_wqueue});
    }
  }
  throw std::system_error(errno, std::generic_category(), "cannot list the TCP sockets");
}

}  // namespace

std::optional<ProcessStatistics> read_process_statistics(pid_t pid) {
  clockid_t cpu_clock{};
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu_time) != 0) {
    return std::nullopt;
  }
  // A process that has exited and is not yet reaped has no such line.
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) {
      return ProcessStatistics{cpu_time.tv_sec + cpu_time.tv_nsec / 1e9, std::stoull(line.substr(6)) << 10};
    }
  }
  return std::nullopt;
}

absl::flat_hash_map<pid_t, uint64_t> SocketQueueMeter::measure_queued_bytes(const std::vector<pid_t>& pids) {
  std::vector<SocketQueue> queues;
  list_socket_queues(AF_INET, queues);
  list_socket_queues(AF_INET6, queues);
  // Listing every descriptor is slow, so a new socket waits until it matters.
  constexpr uint64_t kNegligibleBytes = 64U << 10;
  uint64_t unattributed_bytes = 0;
  for (const SocketQueue& queue : queues) {
    unattributed_bytes += owners_.contains(queue.inode) ? 0 : queue.byte_count;
  }
  if (unattributed_bytes > kNegligibleBytes) {
    owners_.clear();
    for (const SocketQueue& queue : queues) {
      owners_[queue.inode] = 0;
    }
    find_owners(pids);
  }
  absl::flat_hash_map<pid_t, uint64_t> queued_bytes;
  for (const SocketQueue& queue : queues) {
    if (const auto owner = owners_.find(queue.inode); owner != owners_.end()) {
      queued_bytes[owner->second] += queue.byte_count;
    }
  }
  return queued_bytes;
}

void SocketQueueMeter::find_owners(const std::vector<pid_t>& pids) {
  constexpr std::string_view kPrefix = "socket:[";
  for (const pid_t pid : pids) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
         entry.increment(error)) {
      const std::string target = std::filesystem::read_symlink(entry->path(), error);
      if (target.starts_with(kPrefix)) {
        owners_[std::stoul(target.substr(kPrefix.size()))] = pid;
      }
    }
  }
}

}  // namespace eagerpipe::bench
