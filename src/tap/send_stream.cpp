#include "tap/send_stream.h"

#include <array>
#include <climits>

#include <fmt/core.h>
#include <unistd.h>

namespace eagerpipe {
namespace {

/// Ingress may refuse every attempt at once, as for a lost partition.
constexpr Duration kInterruptionRetryDelay = 200ms;
constexpr Duration kReadRetryDelay = 1s;

Error make_loss_error(const std::string& loss) {
  return {ExitCode::kUnavailable,
          fmt::format("{}, which this tap has released and does not send again; {}", loss, kLostDataAdvice)};
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace

SendSession::SendSession(const ClientConfig& config, Duration timeout, uint16_t lane_count)
    : connection(config, CredentialKind::kTap, timeout),
      client(connection.get_loop(), connection.get_pool(), connection.get_transport(), connection.get_map(),
             {.has_transfer_window = true}),
      scheduler(connection.get_loop()),
      lane_threads(config, connection, lane_count) {}

SendStream::SendStream(const Context& context, SendInput input)
    : context_(context),
      input_(std::move(input)),
      store_(context.location, input_.stream_name, {context.settings.spool_bytes, context.settings.chunk_bytes},
             *context.reporter) {
  if (!input_.live_input) {
    file_ = std::make_unique<FileSource>(input_.path, context.settings.chunk_bytes, context.is_memory_scarce,
                                         context.settings.lane_count > 1);
  } else if (input_.live_input->kind == LiveInput::Kind::kStream) {
    siblings_ = std::make_shared<SiblingStreams>(input_.stream_name, [&context](const std::string& name) {
      return SpoolStore::has_spool(context.location, name);
    });
  }
}

std::vector<SendInput> SendStream::take_sibling_inputs() {
  std::vector<SendInput> inputs;
  for (auto& [name, input] : siblings_ != nullptr ? siblings_->take_inputs() : SiblingStreams::Inputs()) {
    inputs.push_back(
        {.stream_name = name, .live_input = std::move(input), .has_default_name = input_.has_default_name});
  }
  return inputs;
}

void SendStream::start_input() {
  if (!input_.live_input || thread_ != nullptr || has_ended_) {
    return;
  }
  try {
    const std::optional<SpoolStore::LedgerSpool> spool =
        input_.live_input->is_directory() ? store_.open_ledger_spool() : SpoolStore::LedgerSpool{store_.create_spool()};
    if (spool) {
      thread_ = std::make_unique<InputThread>(InputThread::Options{.stream_name = input_.stream_name,
                                                                   .input = *input_.live_input,
                                                                   .spool = spool->spool,
                                                                   .ledger = spool->ledger,
                                                                   .siblings = siblings_,
                                                                   .reporter = context_.reporter,
                                                                   .flush_interval = context_.settings.flush_interval,
                                                                   .is_stopping = &context_.is_stopping,
                                                                   .notify = [this] { context_.schedule(*this); }});
      input_wait_.clear();
    }
  } catch (const NoSpaceError& error) {
    input_wait_ = error.what();
  }
}

void SendStream::advance(SendSession& session) {
  if (has_ended_) {
    return;
  }
  try {
    const ClusterMap& map = session.connection.get_map().get();
    if (map.version > 0 && !store_.is_cluster_identified() && !store_.identify_cluster(map.cluster_id)) {
      thread_.reset();
    }
    start_input();
    const TimePoint now = session.connection.get_loop().get_time();
    if (sender_end_) {
      const SenderEnd sender_end = *sender_end_;
      leave_session();
      handle_sender_end(sender_end, map, now);
    }
    if (sender_ != nullptr) {
      sender_->request_turn();
      sender_->report_status();
    } else if (!has_ended_ && map.version > 0 && now >= retry_time_) {
      start_next_sender(session);
    }
  } catch (const Error& error) {
    if (error.get_exit_code() == ExitCode::kAccessDenied) {
      throw;
    }
    end(error);
  }
}

void SendStream::leave_session() {
  sender_.reset();
  sender_end_.reset();
}

void SendStream::start_next_sender(SendSession& session) {
  if (PendingSource* const source = store_.find_pending_source()) {
    source->is_drained() ? check_pending_source(session, *source) : start_sender(session, source);
  } else if (!input_.live_input) {
    start_sender(session, nullptr);
  } else if (thread_ != nullptr && thread_->get_spool().is_drained()) {
    has_sent_input_ || thread_->get_spool().get_released_position().packet_count == 0 ? end() : check_ledger(session);
  } else if (thread_ != nullptr) {
    // A directory or a sibling may have nothing new, and must then create no generation.
    const bool opens_early =
        input_.live_input->kind == LiveInput::Kind::kStream && !std::exchange(has_opened_for_input_, true);
    if (opens_early || thread_->get_spool().has_published_fragments()) {
      start_sender(session, &thread_->get_spool());
    }
  }
}

void SendStream::check_ledger(SendSession& session) {
  has_sent_input_ = true;
  Spool& spool = thread_->get_spool();
  sender_ = std::make_unique<InputSender>(session.client, session.scheduler, spool, create_check_options(spool));
}

void SendStream::check_pending_source(SendSession& session, PendingSource& spool) {
  SenderOptions options = create_check_options(spool);
  options.report_loss = [this, position = spool.get_released_position()](const std::string& loss) {
    Reporter::print_notice(loss + "; it stays lost unless this input repeats the previous tap's");
    deferred_losses_.push_back({position, make_loss_error(loss)});
  };
  options.handle_end = [this](SendOutcome outcome, const std::optional<Error>& failure) {
    sender_end_ = {outcome, failure, !failure};
    context_.schedule(*this);
  };
  sender_ = std::make_unique<InputSender>(session.client, session.scheduler, spool, std::move(options));
}

SenderOptions SendStream::create_check_options(const PendingSource& spool) {
  const std::string alternate_name = input_.has_default_name ? store_.load_alternate_name() : "";
  sender_name_ = alternate_name.empty() ? input_.stream_name : alternate_name;
  SenderOptions options = create_options(sender_name_, &spool);
  options.only_compares = options.is_source_of_name = is_comparing_ = true;
  return options;
}

SenderOptions SendStream::create_options(const std::string& name, const PendingSource* spool) {
  return {.stream = {context_.location.tenant, name},
          .max_bytes_per_s = context_.settings.max_bytes_per_s,
          .lane_count = context_.settings.lane_count,
          .is_live = spool != nullptr,
          .is_directory = spool != nullptr && spool->has_ledger(),
          .hint_store = store_.get_hint_store(name),
          .uncompared_inputs = store_.get_uncompared_inputs(),
          .report_failure = [this](const Error& error) { context_.reporter->report_failure(error); },
          .report_loss = [this](const std::string& loss) { context_.reporter->report_failure(make_loss_error(loss)); },
          .handle_read =
              [this](const InputChunk& chunk) {
                store_.get_uncompared_inputs().remove_prefixes(chunk);
                std::erase_if(deferred_losses_,
                              [&](const DeferredLoss& loss) { return chunk.has_position(loss.position); });
              },
          .handle_end =
              [this](SendOutcome outcome, const std::optional<Error>& failure) {
                sender_end_ = {outcome, failure};
                if (outcome == SendOutcome::kNameInUse) {
                  other_name_input_ = sender_->take_accepted_input();
                }
                context_.schedule(*this);
              }};
}

void SendStream::start_sender(SendSession& session, PendingSource* spool) {
  const bool is_live = spool != nullptr;
  is_sending_file_ = !is_live;
  // After a change of name, either name may have the input.
  const std::string alternate_name = store_.load_alternate_name();
  const bool uses_alternate_name = is_live && input_.has_default_name;
  is_comparing_ = !alternate_name.empty() && !other_name_input_ && (!is_live || !spool->has_acceptance());
  sender_name_ = !alternate_name.empty() && uses_alternate_name != is_comparing_ ? alternate_name : input_.stream_name;
  SenderOptions options = create_options(sender_name_, spool);
  options.lane_loops = session.lane_threads.get_loops();
  options.only_compares = is_comparing_;
  options.is_source_of_name = !is_comparing_;
  has_sent_input_ |= thread_ != nullptr && spool == &thread_->get_spool();
  options.accepted = std::exchange(other_name_input_, std::nullopt).value_or(AcceptedInput{});
  options.may_change_name = uses_alternate_name && input_.live_input;
  options.may_lack_ledger = !store_.is_cursor_migrated();
  ChunkSource& source = is_live ? static_cast<ChunkSource&>(*spool) : *file_;
  sender_ = std::make_unique<InputSender>(session.client, session.scheduler, source, std::move(options));
}

void SendStream::handle_sender_end(const SenderEnd& sender_end, const ClusterMap& map, TimePoint now) {
  const std::string previous_interruption = std::exchange(interruption_, {});
  if (sender_end.is_pending_source_checked) {
    store_.remove_pending_source();
  } else if (sender_end.outcome == SendOutcome::kNameInUse) {
    if (!is_comparing_) {
      change_name();
    }
  } else if (sender_end.outcome == SendOutcome::kUnreadable && is_input_running() && !context_.is_stopping &&
             input_.live_input->kind != LiveInput::Kind::kDirectory) {
    interruption_ = sender_end.failure->what();
    retry_time_ = now + kReadRetryDelay;
    if (interruption_ != previous_interruption) {
      Reporter::print_notice("waiting: " + interruption_);
    }
  } else if (sender_end.outcome == SendOutcome::kInterrupted && input_.live_input) {
    // The input cannot be repeated, so it continues.
    const Error& failure = *sender_end.failure;
    interruption_ = failure.what();
    retry_time_ = now + kInterruptionRetryDelay;
    const PartitionInfo& partition = map.ingress_partitions[map.get_partition(context_.location.tenant, sender_name_)];
    if (failure.get_exit_code() != ExitCode::kUnavailable) {
      Reporter::print_notice(interruption_ + "; what is not accepted goes to the next generation");
    } else if (partition.state == PartitionState::kLost) {
      // A holder may return with its disk. After a recovery, the next sender reports what is lost.
      has_sent_input_ = false;
      if (interruption_ != previous_interruption) {
        Reporter::print_notice("waiting: " + interruption_ + "; unless a copy returns, accepted data is lost");
      }
    } else if (interruption_ != previous_interruption) {
      context_.reporter->report_failure(
          {failure.get_exit_code(),
           interruption_ + "; accepted data is lost, and the rest goes to the next generation"});
    }
  } else if (sender_end.failure) {
    throw *sender_end.failure;
  } else if (is_sending_file_) {
    end(file_->get_damage().empty() ? std::nullopt : std::optional(Error(ExitCode::kBadInput, file_->get_damage())));
  }
}

void SendStream::change_name() {
  const std::string suffix = ++name_change_count_ == 1 ? "" : fmt::format("-{}", name_change_count_);
  const std::string name = fmt::format("{}@{}{}", input_.stream_name, get_host_name(), suffix);
  store_.save_alternate_name(name);
  Reporter::print_notice(fmt::format("stream {:?}: another tap has this name, so this one uses {:?} from now on",
                                     input_.stream_name, name));
}

void SendStream::end(const std::optional<Error>& failure) {
  has_ended_ = true;
  leave_session();
  file_.reset();
  if (failure) {
    context_.reporter->report_failure(*failure);
  }
  for (const DeferredLoss& loss : deferred_losses_) {
    context_.reporter->report_failure(loss.failure);
  }
  // A directory's ledger counts these packets as sent, so no rerun would report them.
  const bool is_directory = input_.live_input && input_.live_input->is_directory();
  for (const std::filesystem::path& path : store_.get_uncompared_inputs().list_paths(is_directory)) {
    context_.reporter->report_failure(
        {ExitCode::kBadInput, fmt::format("stream {:?}: the spooled input in {} is not sent, because it is shorter "
                                          "than a generation that may have it; "
                                          "if it is new, send that file with another --stream, and then delete it",
                                          input_.stream_name, path.string())});
  }
  thread_.reset();
  input_.live_input.reset();
}

bool SendStream::expects_input() const {
  const bool is_waiting = !has_ended_ && thread_ == nullptr && input_.live_input;
  return is_input_running() || (is_waiting && input_.live_input->kind != LiveInput::Kind::kDirectory);
}

bool SendStream::can_input_continue() const {
  if (!is_input_running() || !context_.is_stopping) {
    return is_input_running();
  }
  // A directory's files are not lost. Other input takes its backlog beyond the spool's limit.
  return input_.live_input->is_directory() ? !is_spool_full() : !thread_->get_spool().is_file_system_full();
}

std::string SendStream::describe_wait() const {
  if (has_ended_) {
    return {};
  }
  if (!store_.is_cluster_identified()) {
    return "the cluster map is not known";
  }
  const bool is_retrying = sender_ == nullptr && !interruption_.empty() && thread_ != nullptr &&
                           (thread_->get_spool().has_published_fragments() || thread_->get_spool().is_drained());
  const std::string wait = sender_ != nullptr ? sender_->describe_wait() : is_retrying ? interruption_ : input_wait_;
  if (wait.empty() && is_spool_full() && !thread_->get_spool().has_published_fragments()) {
    return fmt::format("stream {:?}: the file system of its spool is full", input_.stream_name);
  }
  return wait.empty() || !is_spool_full() ? wait : wait + "; its spool is full, so its input is not read";
}

}  // namespace eagerpipe
