#include "lanes/lane_threads.h"

namespace eagerpipe {
namespace {

/// Sending takes about a third of the CPU time that reassembly takes, which one core does for each lane.
constexpr size_t kLanesPerThread = 3;

}  // namespace

LaneThreads::Thread::Thread(const ClientConfig& config)
    : connection(config, CredentialKind::kTap, 0s),
      client(connection.get_loop(), connection.get_pool(), connection.get_transport(), connection.get_map()),
      loop(connection.get_loop(), client, connection.get_map()) {}

LaneThreads::LaneThreads(const ClientConfig& config, ClusterConnection& connection, uint16_t lane_count) {
  // The first one splits.
  while (lane_count > 1 && threads_.size() <= (lane_count + kLanesPerThread - 1) / kLanesPerThread) {
    threads_.emplace_back(config);
  }
  for (Thread& thread : threads_) {
    thread.thread = std::thread([&thread, &connection] {
      while (!thread.is_stopping) {
        try {
          thread.connection.run();
        } catch (const std::exception&) {
          // The owner's connection sees another cluster's data by itself, and must be the one that reports it.
          if (!thread.connection.is_lineage_replaced()) {
            connection.get_loop().post([&connection, failure = std::current_exception()] { connection.fail(failure); });
          }
        }
      }
    });
  }
}

LaneThreads::~LaneThreads() {
  for (Thread& thread : threads_) {
    thread.connection.get_loop().post([&thread] {
      thread.is_stopping = true;
      thread.connection.stop();
    });
  }
  for (Thread& thread : threads_) {
    thread.thread.join();
  }
}

std::vector<LaneLoop*> LaneThreads::get_loops() {
  std::vector<LaneLoop*> loops;
  loops.reserve(threads_.size());
  for (Thread& thread : threads_) {
    loops.push_back(&thread.loop);
  }
  return loops;
}

}  // namespace eagerpipe
