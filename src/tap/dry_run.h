#pragma once

#include <filesystem>
#include <memory>

#include "tap/input_thread.h"

namespace eagerpipe {

/// Reads a directory's present files once more, with a copy of its ledger and into a temporary spool. A comparison may
/// discard those fragments, because the real ledger does not count them as sent.
class DryRun {
 public:
  /// Starts from the state in which `ledger` was loaded. Throws Error.
  DryRun(const std::filesystem::path& input_directory, const FileLedger& ledger, const Spool& spool,
         const std::string& stream_name, std::function<void()> notify);
  DryRun(const DryRun&) = delete;
  DryRun& operator=(const DryRun&) = delete;
  ~DryRun();

  Spool& get_spool() const { return thread_->get_spool(); }

 private:
  std::filesystem::path directory_;
  std::unique_ptr<InputThread> thread_;
};

}  // namespace eagerpipe
