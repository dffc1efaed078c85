// What the runner asks of the processes that run a scenario's nodes, taps and consumer. A host has its own copy of the
// scenario, so a request names a step of it and never carries a command, a path or a setting.
#pragma once

#include <optional>
#include <variant>

#include <cereal/types/optional.hpp>
#include <cereal/types/variant.hpp>

#include "bench/check/history.h"
#include "bench/load/client_thread.h"
#include "bench/load/load_progress.h"
#include "bench/load/result_reader.h"

namespace eagerpipe::bench {

/// The first message to a remote host. Its reply is empty.
struct Greeting {
  /// An admin credential that is signed with the shared secret.
  std::string credential;
  /// HostOptions::compute_fingerprint.
  uint64_t fingerprint = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(credential, fingerprint);
  }
};

struct ProbeMachine {
  using Reply = MachineRecord;

  uint32_t host_index = 0;
  /// The IP address of each node host.
  std::vector<std::string> hosts;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(host_index, hosts);
  }
};

/// Starts this host's share of the nodes. The first host waits until the cluster is ready.
struct PrepareNodes {
  using Reply = ClusterAccess;

  double load_scale = 1;
  uint32_t host_index = 0;
  /// The IPv4 address of each node host; none if the only one is local.
  std::vector<std::string> hosts;
  /// Made for this run, so that every host can issue its certificate. Empty without TLS.
  Certificate authority;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load_scale, host_index, hosts, authority.certificate_pem, authority.private_key_pem);
  }
};

struct PrepareTaps {
  using Reply = std::monostate;

  double load_scale = 1;
  uint32_t host_index = 0;
  uint32_t host_count = 1;
  ClusterAccess access;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load_scale, host_index, host_count, access);
  }
};

struct PrepareConsumer {
  using Reply = std::monostate;

  double load_scale = 1;
  ConsumerShare share;
  ClusterAccess access;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load_scale, share, access);
  }
};

struct StartLoad {
  using Reply = std::monostate;

  /// Time 0 on the host's monotonic clock.
  int64_t origin_ns = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(origin_ns);
  }
};

template <class Answer>
struct Query {
  using Reply = Answer;

  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

struct StreamRoute {
  uint32_t stream_index = 0;
  /// The stages and the sink.
  std::vector<NodeId> nodes;
  PendingChunks pending_chunks;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_index, nodes, pending_chunks);
  }
};

/// The state of a host's nodes just before a fault, or at the end of a run that has not drained.
struct NodeSurvey {
  /// With the samples of the last seconds.
  std::vector<NodeRecord> nodes;
  std::vector<StreamRoute> routes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(nodes, routes);
  }
};

/// The reply is the host's monotonic clock in nanoseconds.
struct ReadClock : Query<int64_t> {};
struct ReadProgress : Query<LoadProgress> {};
struct SurveyNodes : Query<NodeSurvey> {};
/// Ends the recording.
struct StopLoad : Query<std::monostate> {};

struct ApplyFault {
  using Reply = std::monostate;

  enum class Step : uint8_t { kSaveDisk, kBegin, kEnd };

  /// An index into Scenario::faults.
  uint32_t fault_index = 0;
  Step step = Step::kBegin;
  /// This includes the targets on other hosts.
  std::vector<std::string> target_nodes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(fault_index, step, target_nodes);
  }
};

/// Makes a host that runs one of `target_nodes` end its recording and reply with it, before its machine is lost. Its
/// nodes keep running. Other hosts reply with nothing.
struct ReleaseHost {
  using Reply = std::optional<History>;

  std::vector<std::string> target_nodes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(target_nodes);
  }
};

/// Ends the run on this host. The reply has only what the host recorded.
struct TakeHistory {
  using Reply = History;

  bool needs_expected_results = true;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(needs_expected_results);
  }
};

using HostRequest = std::variant<ProbeMachine, PrepareNodes, PrepareTaps, PrepareConsumer, ReadClock, StartLoad,
                                 ReadProgress, SurveyNodes, ApplyFault, ReleaseHost, StopLoad, TakeHistory>;

}  // namespace eagerpipe::bench
