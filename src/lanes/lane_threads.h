#pragma once

#include <deque>
#include <thread>

#include "client/cluster_connection.h"
#include "lanes/lane_sender.h"

namespace eagerpipe {

/// The threads of a tap's LaneSenders. Each has its own connections, because one core sends only a few Gb/s.
class LaneThreads {
 public:
  /// A thread's failure fails `connection`, which outlives this object. There are none for one lane.
  LaneThreads(const ClientConfig& config, ClusterConnection& connection, uint16_t lane_count);
  ~LaneThreads();

  std::vector<LaneLoop*> get_loops();

 private:
  struct Thread {
    explicit Thread(const ClientConfig& config);

    ClusterConnection connection;
    TapClient client;
    LaneLoop loop;
    bool is_stopping = false;
    std::thread thread;
  };

  std::deque<Thread> threads_;
};

}  // namespace eagerpipe
