#include "tap/send_job.h"

#include <algorithm>
#include <thread>

#include <fmt/core.h>
#include <unistd.h>
#include <xxhash.h>

#include "tap/file_source.h"

namespace eagerpipe {
namespace {

constexpr Duration kProgressInterval = 250ms;
/// With more inputs, each frees its read buffer after every chunk.
constexpr size_t kMaxBufferedFileCount = 16;

bool has_live_input(const std::vector<SendInput>& inputs) {
  return std::ranges::any_of(inputs, [](const SendInput& input) { return input.live_input != nullptr; });
}

/// Any stream name gives a safe file name, which is still recognizable.
std::string get_spool_name(const std::string& tenant, const std::string& stream_name) {
  const std::string key = tenant + '/' + stream_name;
  std::string prefix = stream_name.substr(0, 40);
  std::ranges::replace_if(
      prefix, [](unsigned char character) { return std::isalnum(character) == 0; }, '_');
  return fmt::format("{}-{:016x}", prefix, XXH64(key.data(), key.size(), 0));
}

void clear_progress_line() {
  if (::isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "\r\033[K");
  }
}

}  // namespace

class SendJob::Stream {
 public:
  virtual ~Stream() = default;
  virtual std::string describe_wait() const = 0;
};

class SendJob::FileStream final : public Stream {
 public:
  FileStream(SendJob& job, const SendInput& input, bool is_memory_scarce)
      : source_(input.path, job.settings_.chunk_bytes, is_memory_scarce),
        sender_(job.create_sender(source_, input.stream_name, [this, &job](const std::optional<Error>& failure) {
          if (failure || !source_.get_damage().empty()) {
            job.report_failure(failure.value_or(Error(ExitCode::kBadInput, source_.get_damage())));
          }
          job.end_stream();
        })) {}

  std::string describe_wait() const override { return sender_->describe_wait(); }

 private:
  FileSource source_;
  std::unique_ptr<InputSender> sender_;
};

/// A thread fills the spool, and the loop sends the spool's runs one after another.
class SendJob::LiveStream final : public Stream {
 public:
  LiveStream(SendJob& job, SendInput input, const std::atomic<bool>& is_stopping)
      : job_(job),
        name_(input.stream_name),
        shared_(std::make_shared<Shared>(*this, input.is_resumable)),
        start_task_(job.connection_.get_loop(), [this] { start_run(); }) {
    ++job_.running_input_count_;
    start_task_.schedule();
    // The thread may block in a read that nothing can interrupt, so it is detached and owns what it uses.
    std::thread([shared = shared_, input = std::move(input.live_input), settings = job.settings_, &is_stopping] {
      shared->read_input(input, settings, is_stopping);
    }).detach();
  }

  ~LiveStream() override {
    shared_->spool.close();
    const std::scoped_lock lock(shared_->mutex);
    shared_->stream = nullptr;
  }

  std::string describe_wait() const override {
    const std::string wait = sender_ == nullptr ? "" : sender_->describe_wait();
    return wait.empty() || !shared_->spool.is_full() ? wait : wait + "; its spool is full, so its input is not read";
  }

 private:
  struct Shared {
    Shared(LiveStream& owner, bool is_resumable)
        : stream(&owner),
          spool(owner.job_.settings_.spool_directory / get_spool_name(owner.job_.tenant_, owner.name_),
                owner.job_.settings_.spool_bytes, is_resumable, [this] { post(&LiveStream::request_turn); }) {}

    /// Calls `function` on the loop, unless the stream is gone; the loop no longer runs then.
    void post(const std::function<void(LiveStream&)>& function) {
      const std::scoped_lock lock(mutex);
      if (stream != nullptr) {
        stream->job_.connection_.get_loop().post([function, target = stream] { function(*target); });
      }
    }

    void report_failure(const Error& failure) {
      post([failure](LiveStream& target) { target.job_.report_failure(failure); });
    }

    void read_input(const LiveInput& input, const SendSettings& settings, const std::atomic<bool>& is_stopping) {
      SpoolWriter writer(spool, settings.chunk_bytes, settings.flush_interval);
      const auto report_damage = [this](const std::string& message) { report_failure({ExitCode::kBadInput, message}); };
      try {
        try {
          input({writer, spool.get_start().cursor, is_stopping, report_damage});
        } catch (const Error& error) {
          if (error.get_exit_code() != ExitCode::kBadInput) {
            throw;
          }
          report_failure(error);
          writer.end_file(true);
        }
        writer.finish();
        post([count = writer.get_dropped_packet_count()](LiveStream& target) { target.end_input(count); });
      } catch (const std::exception&) {  // The spool keeps its chunks for the next process.
        post([failure = std::current_exception()](LiveStream& target) { target.job_.connection_.fail(failure); });
      }
    }

    std::mutex mutex;
    LiveStream* stream;
    Spool spool;
  };

  void start_run() {
    sender_ = job_.create_sender(shared_->spool, name_, [this](const std::optional<Error>& failure) {
      if (failure) {
        job_.report_failure(*failure);
        job_.end_stream();
      } else if (shared_->spool.remove_run()) {
        start_task_.schedule();
      } else {
        end_part();
      }
    });
  }

  void request_turn() {
    if (sender_ != nullptr) {
      sender_->request_turn();
    }
  }

  void end_input(uint64_t dropped_packet_count) {
    if (dropped_packet_count > 0) {
      clear_progress_line();
      fmt::print(stderr, "eagerpipe: stream {:?}: {} packets were dropped\n", name_, dropped_packet_count);
    }
    --job_.running_input_count_;
    end_part();
  }

  /// The stream ends when both its input and its sender have.
  void end_part() {
    if (std::exchange(has_part_ended_, true)) {
      job_.end_stream();
    }
  }

  SendJob& job_;
  std::string name_;
  std::shared_ptr<Shared> shared_;
  std::unique_ptr<InputSender> sender_;
  bool has_part_ended_ = false;
  Task start_task_;
};

SendJob::SendJob(const ClientConfig& config, SendSettings settings, std::vector<SendInput> inputs,
                 const std::atomic<bool>& is_stopping)
    : settings_(std::move(settings)),
      tenant_(config.tenant),
      connection_(config, CredentialKind::kTap, has_live_input(inputs) ? 0s : settings_.timeout),
      client_(connection_.get_loop(), connection_.get_pool(), connection_.get_transport(), connection_.get_map()),
      scheduler_(connection_.get_loop()),
      stall_monitor_(connection_, settings_.timeout),
      progress_timer_(connection_.get_loop(), [this] { check_progress(); }) {
  for (SendInput& input : inputs) {
    if (input.live_input) {
      streams_.push_back(std::make_unique<LiveStream>(*this, std::move(input), is_stopping));
    } else {
      streams_.push_back(std::make_unique<FileStream>(*this, input, inputs.size() > kMaxBufferedFileCount));
    }
  }
}

SendJob::~SendJob() {
  clear_progress_line();
}

ExitCode SendJob::run() {
  progress_timer_.start_periodic(kProgressInterval);
  connection_.run();
  return exit_code_;
}

std::unique_ptr<InputSender> SendJob::create_sender(ChunkSource& source, const std::string& name,
                                                    InputSender::EndHandler handle_end) {
  return std::make_unique<InputSender>(client_, scheduler_, source, StreamInfo{tenant_, name},
                                       settings_.max_bytes_per_s, std::move(handle_end));
}

void SendJob::report_failure(const Error& failure) {
  clear_progress_line();
  fmt::print(stderr, "eagerpipe: {}\n", failure.what());
  exit_code_ = exit_code_ == ExitCode::kSuccess ? failure.get_exit_code() : exit_code_;
}

void SendJob::end_stream() {
  if (++ended_stream_count_ == streams_.size()) {
    connection_.stop();
  }
}

void SendJob::check_progress() {
  const ReadScheduler::Counters& counters = scheduler_.counters;
  const ReadScheduler::Counters previous = std::exchange(checked_counters_, counters);
  std::string reason;
  if (counters.activity_count == previous.activity_count) {
    for (auto stream = streams_.begin(); stream != streams_.end() && reason.empty(); ++stream) {
      reason = (*stream)->describe_wait();
    }
  }
  clear_progress_line();
  // A busy cluster is working, and a live input cannot be repeated, so neither is a reason to give up.
  stall_monitor_.update(reason, running_input_count_ == 0 && counters.busy_reply_count == previous.busy_reply_count);
  if (::isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "{} of {} streams ended, {:.1f} MB accepted, {:.0f} Mb/s", ended_stream_count_, streams_.size(),
               counters.accepted_bytes * 1e-6,
               (counters.accepted_bytes - previous.accepted_bytes) * 8e-6 / to_seconds(kProgressInterval));
  }
}

}  // namespace eagerpipe
