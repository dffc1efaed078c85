#pragma once

#include <list>
#include <vector>

#include "bench/hosts/host_service.h"

namespace eagerpipe::bench {

/// The runner's connections to the hosts of the nodes, the taps or the consumer. Requests go to all hosts before any
/// reply is read, so they work in parallel. Methods throw Error if a host fails, and Interruption.
class HostGroup {
 public:
  HostGroup() = default;
  HostGroup(const HostGroup&) = delete;
  HostGroup& operator=(const HostGroup&) = delete;
  /// Kills the local hosts.
  ~HostGroup();

  /// Forks, so the process must have one thread.
  void add_local_host(const std::string& name, const HostOptions& options, const DeliveryCounters& deliveries);

  /// Connects to an `eagerpipe-bench host` command. `address` is numeric.
  void add_remote_host(const Address& address, const HostOptions& options);

  size_t get_host_count() const { return hosts_.size(); }

  /// Sends `create_request(host_index)` to each host, and returns the replies.
  template <class Factory, class Reply = typename std::invoke_result_t<Factory, uint32_t>::Reply>
  std::vector<Reply> call_each(Factory create_request) {
    for (uint32_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index].socket.send_message(encode(HostRequest(create_request(index))));
    }
    std::vector<Reply> replies;
    replies.reserve(hosts_.size());
    for (Host& host : hosts_) {
      replies.push_back(decode<Reply>(receive_reply(host)));
    }
    return replies;
  }

  template <class Request>
  auto call_all(const Request& request) {
    return call_each([&](uint32_t /*host_index*/) { return request; });
  }

  /// Call it shortly before start_load.
  void synchronize_clocks();
  void start_load(const RunClock& clock);
  /// Takes the records of the hosts of `target_nodes`, and sends them no more requests.
  void release_hosts(const std::vector<std::string>& target_nodes);
  /// Adds what the hosts have recorded to `history`, with times on the runner's clock, and an error for each released
  /// host that still answers.
  void merge_histories(const TakeHistory& request, History& history);

 private:
  /// Both clocks at one moment, to within `error`.
  struct ClockReading {
    TimePoint runner_time;
    TimePoint host_time;
    Duration error{};
  };

  struct Host {
    MessageSocket socket;
    /// 0 for a remote host. A local one has the runner's clock.
    pid_t pid = 0;
    ClockReading start_reading;
  };

  struct ReleasedHost {
    MessageSocket socket;
    History history;
  };

  static Bytes receive_reply(Host& host);
  static ClockReading read_clocks(Host& host);

  std::vector<Host> hosts_;
  std::vector<ReleasedHost> released_hosts_;
};

}  // namespace eagerpipe::bench
