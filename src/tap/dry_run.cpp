#include "tap/dry_run.h"

#include <algorithm>

#include "base/files.h"

namespace eagerpipe {
namespace {

constexpr uint64_t kMaxSpoolBytes = 64U << 20;
/// A followed directory that is asked to stop reads its present files, and ends.
constexpr std::atomic<bool> kIsStopping = true;

}  // namespace

DryRun::DryRun(const std::filesystem::path& input_directory, const FileLedger& ledger, const Spool& spool,
               const std::string& stream_name, std::function<void()> notify)
    : directory_(spool.get_directory() / "dry-run") {
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
  create_durable_directory(directory_);
  ledger.copy_loaded_state(directory_);
  const auto copy = std::make_shared<FileLedger>(directory_);
  Spool::Settings settings = spool.get_settings();
  settings.limit_bytes = std::min(settings.limit_bytes, kMaxSpoolBytes);
  thread_ = std::make_unique<InputThread>(
      InputThread::Options{.stream_name = stream_name,
                           .input = open_directory_input(input_directory, true),
                           .spool = std::make_shared<Spool>(directory_, settings, copy->get_writer_state().end),
                           .ledger = copy,
                           .reporter = std::make_shared<Reporter>(),
                           .flush_interval = 1s,
                           .is_stopping = &kIsStopping,
                           .notify = std::move(notify)});
}

DryRun::~DryRun() {
  thread_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

}  // namespace eagerpipe
