#include "tap/send_stream.h"

#include <fmt/core.h>

#include "client/tap_status.h"

namespace eagerpipe {
namespace {

/// Ingress may refuse every attempt at once, as for a lost partition.
constexpr Duration kInterruptionRetryDelay = 200ms;
constexpr Duration kReadRetryDelay = 1s;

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
  }
}

void SendStream::start_input() {
  if (!input_.live_input || thread_ != nullptr || has_ended_) {
    return;
  }
  try {
    const std::optional<SpoolStore::LedgerSpool> spool =
        input_.live_input->is_directory() ? store_.open_ledger_spool() : SpoolStore::LedgerSpool{store_.create_spool()};
    if (spool) {
      const auto add_stream = [add_input = context_.add_input, is_default = input_.has_default_name](std::string name,
                                                                                                     LiveInput input) {
        add_input({std::move(name), "", std::move(input), is_default});
      };
      const size_t spooled_number = SpoolStore::find_last_spooled_sibling(context_.location, input_.stream_name);
      thread_ = std::make_unique<InputThread>(
          InputThread::Options{.input = *input_.live_input,
                               .spool = spool->spool,
                               .ledger = spool->ledger,
                               .siblings = {input_.stream_name, spooled_number, add_stream},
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
    if (sender_ != nullptr && sender_->get_end()) {
      const InputSender::End sender_end = *sender_->get_end();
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

void SendStream::start_next_sender(SendSession& session) {
  if (ChunkSource* const pending = store_.find_pending_source(); pending != nullptr || file_ != nullptr) {
    ChunkSource& source = pending != nullptr ? *pending : *file_;
    start_sender(session, source, source.get_state());
  } else if (const SourceState state = get_spool_state();
             state.is_drained && (has_sent_input_ || state.released.packet_count == 0)) {
    end();
  } else if (thread_ != nullptr) {
    // A directory or a sibling may have nothing new, and must then create no generation.
    const bool opens_early =
        input_.live_input->kind == LiveInput::Kind::kStream && !std::exchange(has_opened_for_input_, true);
    if (opens_early || state.has_published_fragments || state.is_drained) {
      has_sent_input_ = true;
      start_sender(session, thread_->get_spool(), state);
    }
  }
}

void SendStream::start_sender(SendSession& session, ChunkSource& source, const SourceState& state) {
  is_sending_file_ = &source == file_.get();
  is_checking_pending_source_ = state.is_drained && (thread_ == nullptr || &source != &thread_->get_spool());
  // After a change of name, either name may have the input.
  const std::string alternate_name = store_.load_alternate_name();
  const bool uses_alternate_name = !is_sending_file_ && input_.has_default_name;
  const bool compares_other_name =
      !alternate_name.empty() && !other_name_input_ && !state.has_acceptance && !state.is_drained;
  is_comparing_ = compares_other_name || state.is_drained;
  sender_name_ =
      !alternate_name.empty() && uses_alternate_name != compares_other_name ? alternate_name : input_.stream_name;
  const auto handle_read = [this](const InputChunk& chunk) {
    store_.get_uncompared_inputs().remove_prefixes(chunk);
    std::erase_if(deferred_losses_, [&](const DeferredLoss& loss) { return chunk.has_position(loss.position); });
  };
  SenderOptions options{.stream = {context_.location.tenant, sender_name_},
                        .max_bytes_per_s = context_.settings.max_bytes_per_s,
                        .lane_count = context_.settings.lane_count,
                        .lane_loops = session.lane_threads.get_loops(),
                        .is_live = !is_sending_file_,
                        .is_directory = state.has_ledger,
                        .may_lack_ledger = !store_.is_cursor_migrated(),
                        .may_change_name = uses_alternate_name && input_.live_input,
                        .only_compares = is_comparing_,
                        .is_source_of_name = !compares_other_name,
                        .accepted = std::exchange(other_name_input_, std::nullopt).value_or(AcceptedInput{}),
                        .hint_store = store_.get_hint_store(sender_name_),
                        .uncompared_inputs = store_.get_uncompared_inputs(),
                        .reporter = *context_.reporter,
                        .report_loss = [this, state](const std::string& loss) { report_loss(loss, state.released); },
                        .handle_read = handle_read,
                        .handle_end = [this] { context_.schedule(*this); }};
  sender_ = std::make_unique<InputSender>(session.client, session.scheduler, source, std::move(options));
}

void SendStream::report_loss(const std::string& loss, const InputPosition& released) {
  const Error failure(ExitCode::kUnavailable, fmt::format("{}, which this tap has released and does not send again; {}",
                                                          loss, kLostDataAdvice));
  if (is_checking_pending_source_) {
    Reporter::print_notice(loss + "; it stays lost unless this input repeats the previous tap's");
    deferred_losses_.push_back({released, failure});
  } else {
    context_.reporter->report_failure(failure);
  }
}

void SendStream::handle_sender_end(const InputSender::End& sender_end, const ClusterMap& map, TimePoint now) {
  const std::string previous_interruption = std::exchange(interruption_, {});
  if (is_checking_pending_source_ && !sender_end.failure) {
    store_.remove_pending_source();
  } else if (sender_end.outcome == SendOutcome::kNameInUse) {
    other_name_input_ = sender_end.accepted;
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
  const SourceState state = get_spool_state();
  // A directory's files are not lost. Other input takes its backlog beyond the spool's limit.
  return state.is_writing && !(context_.is_stopping && (state.has_ledger ? state.is_full : state.is_file_system_full));
}

std::string SendStream::describe_wait() const {
  if (has_ended_) {
    return {};
  }
  if (!store_.is_cluster_identified()) {
    return "the cluster map is not known";
  }
  const SourceState state = get_spool_state();
  const bool is_retrying = !interruption_.empty() && (state.has_published_fragments || state.is_drained);
  const std::string wait = sender_ != nullptr ? sender_->describe_wait() : is_retrying ? interruption_ : input_wait_;
  if (wait.empty() && state.is_full && !state.has_published_fragments) {
    return fmt::format("stream {:?}: the file system of its spool is full", input_.stream_name);
  }
  return wait.empty() || !state.is_full ? wait : wait + "; its spool is full, so its input is not read";
}

}  // namespace eagerpipe
