#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "eagerpipe/bytes.h"
#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// Stores batches of results for one thread. Methods throw Error.
class BatchWriter {
 public:
  virtual ~BatchWriter() = default;

  virtual void append(const ResultHeader& header, ByteView lines) = 0;
  /// Makes the appended results and their `cursors` durable and visible, atomically.
  virtual void commit(const std::vector<PartitionCursor>& cursors) = 0;
};

/// A batch is committed when it has this size or age.
struct BatchLimits {
  uint64_t byte_count = 0;
  Duration age{};
};

/// Where one consumer's results go. Opening it excludes every other exporter of that consumer to the same destination.
class ExportTarget {
 public:
  virtual ~ExportTarget() = default;

  /// The cursors of the committed results at the time of opening.
  virtual std::vector<PartitionCursor> get_cursors() const = 0;
  virtual BatchLimits get_batch_limits() const = 0;
  /// Writers may be used in parallel, for different partitions. The target outlives them.
  virtual std::unique_ptr<BatchWriter> create_writer() = 0;
};

/// Identifies a set of cursors.
struct ExportKey {
  uint64_t cluster_id = 0;
  std::string consumer_name;
};

/// Each batch becomes one JSON Lines file.
std::unique_ptr<ExportTarget> open_directory_target(const std::filesystem::path& directory, const ExportKey& key,
                                                    BatchLimits file_limits);
/// `url` is a libpq connection URI.
std::unique_ptr<ExportTarget> open_postgresql_target(const std::string& url, const ExportKey& key);

}  // namespace eagerpipe
