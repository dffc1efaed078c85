#include "tap/send_job.h"

#include <algorithm>
#include <thread>

#include <fmt/core.h>
#include <unistd.h>

#include "base/diagnostics.h"

namespace eagerpipe {
namespace {

constexpr Duration kProgressInterval = 250ms;
constexpr size_t kMaxBufferedFileCount = 16;

}  // namespace

SendJob::SendJob(std::filesystem::path client_path, ClientConfig config, SendSettings settings,
                 std::vector<SendInput> inputs, const std::atomic<bool>& is_stopping)
    : client_path_(std::move(client_path)),
      config_(std::move(config)),
      settings_(std::move(settings)),
      location_(settings_.spool_directory, client_path_, config_),
      context_{.settings = settings_,
               .location = location_,
               .reporter = std::make_shared<Reporter>(),
               .is_stopping = is_stopping,
               .is_memory_scarce = inputs.size() > kMaxBufferedFileCount,
               .schedule =
                   [this](SendStream& stream) {
                     const std::scoped_lock lock(session_mutex_);
                     if (session_ != nullptr) {
                       session_->connection.get_loop().post([this, &stream] { advance_stream(stream); });
                     }
                   },
               .add_input =
                   [queue = input_queue_](SendInput input) {
                     const std::scoped_lock lock(queue->mutex);
                     queue->inputs.push_back(std::move(input));
                   }},
      has_live_input_(
          std::ranges::any_of(inputs, [](const SendInput& input) { return input.live_input.has_value(); })) {
  input_queue_->inputs = std::move(inputs);
  add_streams();
}

void SendJob::add_streams() {
  std::unique_lock lock(input_queue_->mutex);
  std::vector<SendInput> inputs = std::exchange(input_queue_->inputs, {});
  lock.unlock();
  for (SendInput& input : inputs) {
    try {
      streams_.push_back(std::make_unique<SendStream>(context_, std::move(input)));
    } catch (const Error& error) {
      context_.reporter->report_failure(error);
    }
  }
}

SendJob::~SendJob() {
  set_session(nullptr);
  Reporter::clear_progress_line();
}

std::optional<Error> SendJob::run() {
  while (ended_stream_count_ < streams_.size()) {
    try {
      run_session();
    } catch (const Error& error) {
      const bool is_lineage_replaced = session_ != nullptr && session_->connection.is_lineage_replaced();
      set_session(nullptr);
      if (is_lineage_replaced && has_live_input_) {
        context_.reporter->report_failure(
            Error(error.get_exit_code(), fmt::format("{}; the input continues there", error.what())));
        continue;
      }
      if (error.get_exit_code() == ExitCode::kAccessDenied && has_live_input_ && load_other_credential()) {
        continue;
      }
      // A credential that never worked is a mistake, and one that stops working is being rotated.
      if (error.get_exit_code() != ExitCode::kAccessDenied || cluster_id_ == 0 || !is_input_running()) {
        throw;
      }
      Reporter::print_notice(
          fmt::format("{}; input is spooled until {} has another credential", error.what(), client_path_.string()));
      if (!wait_for_credential()) {
        throw Error(error.get_exit_code(), fmt::format("{}; the next run sends the spool", error.what()));
      }
    }
  }
  return context_.reporter->get_first_failure();
}

bool SendJob::wait_for_credential() {
  for (bool is_last_attempt = false; !is_last_attempt;) {
    std::this_thread::sleep_for(kProgressInterval);
    add_streams();
    for (const std::unique_ptr<SendStream>& stream : streams_) {
      try {
        stream->start_input();
      } catch (const Error&) {  // The next session tries again, and reports it.
      }
    }
    is_last_attempt = std::ranges::none_of(streams_, &SendStream::can_input_continue);
    if (load_other_credential()) {
      return true;
    }
  }
  return false;
}

bool SendJob::load_other_credential() {
  try {
    ClientConfig config = load_client_config(client_path_);
    if (config.tenant == config_.tenant &&
        config.get_credential(CredentialKind::kTap) != config_.get_credential(CredentialKind::kTap)) {
      config_ = std::move(config);
      return true;
    }
  } catch (const Error&) {  // The file is being replaced.
  }
  return false;
}

void SendJob::set_session(std::unique_ptr<SendSession> session) {
  std::ranges::for_each(streams_, &SendStream::leave_session);
  const std::scoped_lock lock(session_mutex_);
  session_ = std::move(session);
}

void SendJob::run_session() {
  set_session(std::make_unique<SendSession>(config_, has_live_input_ ? 0s : settings_.timeout, settings_.lane_count));
  ClusterConnection& connection = session_->connection;
  checked_counters_ = {};
  StallMonitor stall_monitor(connection, settings_.timeout);
  Timer progress_timer(connection.get_loop(), [&] {
    advance_streams();
    check_progress(stall_monitor);
  });
  progress_timer.start_periodic(kProgressInterval);
  Task advance_task(connection.get_loop(), [this] { advance_streams(); });
  bool has_map = false;
  const MapView::Subscription subscription(connection.get_map(), [&] {
    const uint64_t cluster_id = connection.get_map().get().cluster_id;
    if (cluster_id_ != 0 && cluster_id != cluster_id_) {
      connection.fail(ExitCode::kBadConfiguration, fmt::format("{} now names another cluster", client_path_.string()));
    } else if (!std::exchange(has_map, true)) {
      cluster_id_ = cluster_id;
      advance_task.schedule();
    }
  });
  advance_task.schedule();
  connection.run();
}

void SendJob::advance_stream(SendStream& stream) {
  if (stream.has_ended()) {
    return;
  }
  try {
    session_->connection.check_no_failure();
    stream.advance(*session_);
  } catch (const std::exception&) {
    session_->connection.fail(std::current_exception());
  }
  add_streams();
  if (stream.has_ended() && ++ended_stream_count_ == streams_.size()) {
    session_->connection.stop();
  }
}

void SendJob::advance_streams() {
  // A stream can add others, which invalidates iterators.
  for (size_t index = 0; index < streams_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    advance_stream(*streams_[index]);
  }
}

bool SendJob::is_input_running() const {
  return std::ranges::any_of(streams_, &SendStream::is_input_running);
}

void SendJob::check_progress(StallMonitor& stall_monitor) {
  const ReadScheduler::Counters& counters = session_->scheduler.counters;
  const ReadScheduler::Counters previous = std::exchange(checked_counters_, counters);
  std::string reason;
  const bool has_progress =
      session_->client.take_transfer_progress() || counters.activity_count != previous.activity_count;
  for (auto stream = streams_.begin(); stream != streams_.end() && reason.empty(); ++stream) {
    reason = !has_progress || (*stream)->is_stalled() ? (*stream)->describe_wait() : "";
  }
  Reporter::clear_progress_line();
  // A busy cluster is working, and a live input cannot be repeated, so neither is a reason to give up.
  const bool is_input_live = !context_.is_stopping && std::ranges::any_of(streams_, &SendStream::expects_input);
  stall_monitor.update(reason,
                       !has_progress && !is_input_live && counters.busy_reply_count == previous.busy_reply_count);
  if (::isatty(STDERR_FILENO) != 0) {
    print_diagnostic("{} of {} streams ended, {:.1f} MB accepted, {:.0f} Mb/s", ended_stream_count_, streams_.size(),
                     counters.accepted_bytes * 1e-6,
                     (counters.accepted_bytes - previous.accepted_bytes) * 8e-6 / to_seconds(kProgressInterval));
  }
}

}  // namespace eagerpipe
