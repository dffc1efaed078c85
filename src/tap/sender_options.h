#pragma once

#include <functional>
#include <map>

#include <fmt/format.h>

#include "base/error.h"
#include "lanes/lane_sender.h"
#include "tap/prefix_verifier.h"
#include "tap/reporter.h"
#include "tap/uncompared_inputs.h"

namespace eagerpipe {

inline constexpr std::string_view kLostDataAdvice = "to deliver it, send the input with another --stream";

/// What follows a read of the source, for the comparison or for sending.
enum class SendStep : uint8_t {
  kContinues,
  /// The source has no chunk now.
  kWaits,
  /// The comparison has ended, and the input after its match must be sent.
  kSendRest,
  /// The opened generation cannot take the source's next chunk.
  kNeedsNextGeneration,
  /// The result depends on an abort that waits for the sink.
  kAwaitsAborts,
  /// The source has ended, and nothing is left to send or unaccepted.
  kEnded,
};

enum class SendOutcome : uint8_t {
  kSent,
  kFailed,
  /// The generation ended early. Another sender can continue with the source.
  kInterrupted,
  /// A read of the source has failed. Another sender can try again.
  kUnreadable,
  /// Another tap keeps sending the name, or `only_compares` is set. Another sender can continue with the source,
  /// under another name.
  kNameInUse,
};

/// What a name has accepted of a source.
struct AcceptedInput {
  struct Prefix {
    uint64_t offset = 0;
    uint64_t checksum = 0;
    bool is_abort_pending = false;
  };

  PrefixVerifier::Match match;
  /// Of a directory's files, by their key.
  std::multimap<uint64_t, Prefix> captures;
};

struct SenderOptions {
  StreamInfo stream;
  /// 0 for no limit.
  double max_bytes_per_s = 0;
  uint16_t lane_count = 1;
  /// Empty for one lane.
  std::vector<LaneLoop*> lane_loops;
  /// The source is no regular file.
  bool is_live = false;
  /// The source is the spool of a directory.
  bool is_directory = false;
  /// Only its ledger says which files the earlier generations have.
  bool may_lack_ledger = false;
  /// Permits kNameInUse; otherwise the sender waits for the other tap.
  bool may_change_name = false;
  /// The sender opens no stream. It only releases what the name's generations have.
  bool only_compares = false;
  /// What the source has released went to this name.
  bool is_source_of_name = false;
  /// At first that of another name. The sender adds the captures of its own.
  AcceptedInput accepted;
  GenerationHintStore hint_store;
  UncomparedInputs& uncompared_inputs;
  Reporter& reporter;
  /// The cluster has lost a part of what the source has released. `loss` names the generation.
  std::function<void(const std::string& loss)> report_loss;
  /// Follows each read of the source.
  std::function<void(const InputChunk& chunk)> handle_read;
  /// Called once, when InputSender::get_end has a value. It must not destroy the sender.
  std::function<void()> handle_end;

  /// Puts the stream's name before `message`.
  std::string describe(std::string_view message) const { return fmt::format("stream {:?}: {}", stream.name, message); }
  /// The sender continues after it.
  void report_failure(ExitCode code, std::string_view message) const {
    reporter.report_failure({code, describe(message)});
  }
};

}  // namespace eagerpipe
