// A blocking client that sends streams to a cluster and reads their results. Link with eagerpipe::client.
//
// One thread uses an object at a time. Calls retry through failovers, and say on stderr what they wait for after 3 s.
// A call that fails throws std::runtime_error with the cause, and so does every later call on that object.
#pragma once

#include <chrono>
#include <filesystem>
#include <istream>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "eagerpipe/bytes.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {

struct ClientOptions {
  /// The argument of `--cluster`: a cluster's directory or a client configuration file.
  std::filesystem::path cluster;
  /// A call fails after this time without progress; 0 is no limit. A busy reply counts as progress.
  std::chrono::seconds timeout{60};
};

/// Does what `eagerpipe send --stream NAME PATH` does for a regular file: it sends only what the name's generations
/// lack, and returns when two nodes hold all of it.
void send_file(const ClientOptions& options, std::string stream_name, const std::filesystem::path& path);

/// Sends one stream of the credential's tenant.
class Tap {
 public:
  /// Opens the latest generation of `stream_name`, or creates one. It waits while another tap has the name. Chunks
  /// continue the generation at get_accepted_bytes().
  Tap(const ClientOptions& options, std::string stream_name);
  ~Tap();

  /// Reads get_accepted_bytes() from `input`, and returns whether they are the accepted ones. If not, `input` is
  /// another capture, which needs start_next_generation().
  bool skip_accepted_input(std::istream& input) const;

  /// Returns when two nodes hold the chunk, which may end anywhere in a capture record. Throws std::invalid_argument,
  /// which leaves the tap usable, if it exceeds kMaxChunkBytes or 90% of the ingress log, or the generation is closed.
  void send_chunk(ByteView bytes, bool is_last = false);

  /// Closes the generation if it is open, and creates the next.
  void start_next_generation();

  uint32_t get_generation() const;
  uint64_t get_accepted_bytes() const;
  /// The generation's last chunk is accepted.
  bool is_closed() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// The events of one chunk, or a piece of them (Consumer::is_result_partial).
struct ChunkResult {
  StreamInfo stream;
  uint64_t sequence = 0;
  /// The stream ends with these lines.
  bool is_last = false;
  /// Whole JSON Lines.
  std::string lines;
};

/// Reads each result once, and each stream's results in order.
class Consumer {
 public:
  /// By partition, the index of the last result that was read. The keys from 2^30 on hold the positions of the streams,
  /// by which the next Consumer omits the results that a recovery or a restore computes again.
  using Cursors = std::map<uint32_t, uint64_t>;

  enum class Start : uint8_t {
    /// After the given cursors, or after the committed ones if those are later.
    kAfterCommittedCursors,
    /// After the given cursors, so that a destination that has lost results gets those that the sink retains again.
    kAfterGivenCursors,
  };

  /// `name` is from `eagerpipe consumer create`. If it is empty, this reads the retained results of the credential's
  /// tenant and holds none back from deletion. The default start is kAfterCommittedCursors.
  Consumer(const ClientOptions& options, const std::string& name, const Cursors& cursors = {});
  Consumer(const ClientOptions& options, const std::string& name, const Cursors& cursors, Start start);
  ~Consumer();

  /// Returns nothing if every result that existed at the start is read, and no new one arrives within `max_wait`.
  /// It may wait 100 ms longer.
  std::optional<ChunkResult> read_result(std::chrono::milliseconds max_wait = {});

  /// Whether the latest result of read_result is a piece of a large one, which the stream's next result continues.
  bool is_result_partial() const;

  /// Describes the results that the sink could not send since the last call, because it had deleted or lost them. Of
  /// more than 10,000 descriptions, it returns the latest. A summary also goes to stderr.
  std::vector<std::string> take_missing_results();

  /// Covers every result that read_result has returned. For exactly-once output, store it atomically with them.
  const Cursors& get_cursors() const;

  /// Returns when two nodes hold get_cursors(); the sink may then delete those results. Throws std::invalid_argument,
  /// which leaves the consumer usable, if it has no name.
  void commit();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace eagerpipe
