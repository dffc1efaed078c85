#pragma once

#include <deque>
#include <list>

#include "client/consumer_client.h"
#include "client/tap_stream.h"
#include "routing/map_client.h"
#include "sim/cluster/history.h"

namespace eagerpipe::sim {

/// What every client process has. Destroying it closes its connections, unless the process has crashed.
struct ClientProcess {
  ClientProcess(SimulatedProcess& process, std::string credential, std::vector<Endpoint> seeds,
                size_t pool_bytes = BufferPool::kMinLimitBytes)
      : process(process),
        pool(pool_bytes, false),
        transport(process, process, pool, {}, std::move(credential)),
        map_client(process, transport, map, std::move(seeds)) {}

  SimulatedProcess& process;
  BufferPool pool;
  Transport transport;
  MapView map;
  MapClient map_client;
};

/// Sends its streams of the schedule, each from the time of its first chunk.
class SimulatedTap {
 public:
  SimulatedTap(std::unique_ptr<ClientProcess> client, const Schedule& schedule, History& history, size_t tap_index);
  ~SimulatedTap();

  SimulatedProcess& get_process() const { return client_->process; }
  TapClient& get_client() { return tap_client_; }
  /// Makes each stream read its due times again.
  void resume_streams(bool ends_suspension);

 private:
  class Stream;

  void start_queued_file();

  const Schedule& schedule_;
  History& history_;
  std::unique_ptr<ClientProcess> client_;
  TapClient tap_client_;
  std::list<Stream> streams_;
  /// The indexes of the streams with StreamPlan::is_queued_file that have not started.
  std::deque<size_t> queued_files_;
};

/// Records each result, and commits its cursors periodically.
class SimulatedConsumer final : private ConsumerHandler {
 public:
  /// `cursors` outlives the process, and changes atomically with each result, as an exporter's does.
  SimulatedConsumer(std::unique_ptr<ClientProcess> client, History& history, const Subscribe& subscription,
                    std::vector<PartitionCursor>& cursors);

  SimulatedProcess& get_process() const { return client_->process; }
  ConsumerClient& get_client() { return consumer_client_; }

 private:
  void on_result(const ResultHeader& header, ByteView lines) override;
  void on_results_missing(const ResultsMissing& missing) override;
  void on_refused(const std::string& message) override;
  void store_cursor(const PartitionCursor& cursor);

  std::unique_ptr<ClientProcess> client_;
  History& history_;
  std::vector<PartitionCursor>& cursors_;
  ConsumerClient consumer_client_;
  Timer commit_timer_;
};

}  // namespace eagerpipe::sim
