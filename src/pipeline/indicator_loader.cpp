#include "pipeline/indicator_loader.h"

#include <map>
#include <mutex>
#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "base/files.h"
#include "base/time.h"

namespace eagerpipe {
namespace {

constexpr Duration kFetchTimeout = 5s;
constexpr Duration kFetchPollInterval = 20ms;

std::string read_content(const std::filesystem::path& path) {
  try {
    return read_file(path);
  } catch (const Error& error) {
    throw std::invalid_argument(error.what());
  }
}

/// A node's file is named by its digest, so it never changes. One of `analyze` may be a pipe, which the lanes can read
/// only once.
std::shared_ptr<const IndicatorSet> share_set(const std::filesystem::path& path, bool may_be_list) {
  static std::mutex mutex;
  // A factory's thread may still run when the process exits.
  static auto& sets = *new std::map<std::filesystem::path, std::weak_ptr<const IndicatorSet>>();
  const std::lock_guard lock(mutex);
  std::erase_if(sets, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<const IndicatorSet> set = sets[path].lock();
  if (set == nullptr) {
    sets[path] = set = may_be_list ? read_indicator_file(path) : std::make_shared<IndicatorSet>(read_content(path));
  }
  return set;
}

std::shared_ptr<const IndicatorSet> wait_for_stored_set(const std::filesystem::path& path, TimePoint deadline) {
  while (true) {
    try {
      return share_set(path, false);
    } catch (const std::invalid_argument& error) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::invalid_argument(fmt::format(
            "the node has not fetched an indicator set from a controller's or peer's admin address ({}); if "
            "none has it, repeat `indicator load`",
            error.what()));
      }
    }
    std::this_thread::sleep_for(kFetchPollInterval);
  }
}

}  // namespace

std::shared_ptr<const IndicatorSet> read_indicator_file(const std::filesystem::path& path,
                                                        const InvalidLineHandler& handle_invalid_line) {
  std::string content = read_content(path);
  try {
    return std::make_shared<IndicatorSet>(
        IndicatorSet::is_image(content) ? std::move(content) : compile_indicator_list(content, handle_invalid_line));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::vector<NamedIndicatorSet> load_indicator_sets(const StageSpec& stage) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kFetchTimeout;
  const std::filesystem::path directory = stage.indicator_directory;
  std::vector<NamedIndicatorSet> sets;
  sets.reserve(stage.indicator_sets.size());
  for (const IndicatorSetSpec& spec : stage.indicator_sets) {
    sets.push_back({spec.tenant, spec.name,
                    directory.empty() ? share_set(spec.file_name, true)
                                      : wait_for_stored_set(directory / spec.file_name, deadline)});
  }
  return sets;
}

}  // namespace eagerpipe
