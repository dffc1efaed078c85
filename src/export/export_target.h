#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/time.h"
#include "eagerpipe/bytes.h"
#include "export/export_progress.h"

namespace eagerpipe {

enum class BatchEnd : uint8_t { kOpen, kComplete };

/// The partitions whose number modulo `count` is `index`.
struct PartitionShare {
  size_t index = 0;
  size_t count = 1;
};

/// Stores batches of results for one thread. Methods throw Error.
class BatchWriter {
 public:
  virtual ~BatchWriter() = default;

  virtual void append(const ResultHeader& header, ByteView lines) = 0;
  /// Makes the appended results, if any, and the `changes` of their partitions durable, atomically. The results are
  /// visible at the latest when their batch is complete, or when the target is next opened.
  virtual void commit(const ProgressMap& changes, BatchEnd end) = 0;
  /// Throws unless the destination still has the state that this writer continues, which a restore replaces. Each
  /// commit checks that too. Everything appended must be committed.
  virtual void verify_state() = 0;
};

/// A batch is complete when it has this size or age.
struct BatchLimits {
  uint64_t byte_count = 0;
  Duration age{};
};

/// Where one consumer's results go. Opening it excludes every other exporter of that consumer to the same destination.
class ExportTarget {
 public:
  virtual ~ExportTarget() = default;

  /// What was committed at the time of opening.
  virtual const ExportState& get_initial_state() const = 0;
  /// Called before any writer exists.
  virtual void store_source(const ExportSource& source) = 0;
  virtual BatchLimits get_batch_limits() const = 0;
  /// Writers may be used in parallel, for different partitions. The target outlives them.
  virtual std::unique_ptr<BatchWriter> create_writer(PartitionShare share) = 0;
};

/// Identifies a set of cursors.
struct ExportKey {
  uint64_t cluster_id = 0;
  std::string consumer_name;
  /// Nothing is exported under this name, so several successors may open it.
  bool is_predecessor = false;
};

/// By name, the consumers of one cluster that have a source or cursors in a destination.
using ExportSources = std::map<std::string, std::optional<ExportSource>>;

// These exclude no exporter.
ExportSources list_directory_sources(const std::filesystem::path& directory, uint64_t cluster_id);
ExportSources list_postgresql_sources(const std::string& url, uint64_t cluster_id);

/// Each batch becomes one JSON Lines file.
std::unique_ptr<ExportTarget> open_directory_target(const std::filesystem::path& directory, const ExportKey& key,
                                                    BatchLimits file_limits);
/// `url` is a libpq connection URI.
std::unique_ptr<ExportTarget> open_postgresql_target(const std::string& url, const ExportKey& key);

}  // namespace eagerpipe
