#include "archive/archive_server.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/blob_channel.h"
#include "base/error.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {
namespace {

/// These bound the memory of the requests that are being answered or sent. Further ones wait.
constexpr size_t kMaxLinkRequestCount = 8;
constexpr size_t kMaxTenantRequestCount = 16;
constexpr size_t kMaxTenantRequestBytes = 96U << 10;
/// StoreChunks with one chunk of the largest size.
constexpr size_t kMaxAdministratorRequestBytes = kMaxChunkBytes + (1U << 20);

void require_valid(bool is_valid, std::string_view request) {
  if (!is_valid) {
    throw Error(ExitCode::kBadInput, fmt::format("{} exceeds the limits of a request", request));
  }
}

std::string find_reassembly_settings(const ClusterMap& map) {
  const std::vector<StageSpec>& stages = map.pipelines.back().stages;
  const auto stage = std::ranges::find(stages, "reassembly", &StageSpec::type);
  return (stage == stages.end() ? StageSpec{} : *stage).settings_json;
}

Blob describe_failure(const std::runtime_error& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  const ExitCode code = error == nullptr ? ExitCode::kFailure : error->get_exit_code();
  return {ArchiveFailure::kType, encode(ArchiveFailure{code == ExitCode::kAccessDenied, exception.what(),
                                                       code == ExitCode::kBadConfiguration})};
}

}  // namespace

class ArchiveServer::Session final : public std::enable_shared_from_this<Session>, private LinkHandler {
 public:
  Session(ArchiveServer& server, std::unique_ptr<Link> link)
      : server_(server),
        link_(std::move(link)),
        request_task_(server.context_.loop, [this] { take_request(); }),
        sender_(
            server.context_.loop, server.context_.pool, *link_, [this] { resume_tenant(); }, [this] { close(); }) {
    link_->set_handler(*this);
  }

  const PeerIdentity& get_peer() const { return link_->get_peer(); }

 private:
  /// A job fills it, and the loop reads it once it is complete.
  struct Reply {
    Blob blob;
    bool is_complete = false;
  };

  /// The job stores what `compute_reply` returns or throws in the newest reply.
  template <class Function>
  auto create_job(uint8_t type, Function compute_reply) const {
    return [type, compute_reply = std::move(compute_reply), reply = replies_.back()](auto& store) {
      try {
        reply->blob = {type, compute_reply(store)};
      } catch (const std::runtime_error& error) {
        reply->blob = describe_failure(error);
      }
    };
  }

  bool is_administrator() const { return get_peer().kind == CredentialKind::kAdmin; }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    if (receiver_) {
      throw FormatError("unexpected channel");
    }
    receiver_.emplace(
        std::move(channel), is_administrator() ? kMaxAdministratorRequestBytes : kMaxTenantRequestBytes,
        [this] { request_task_.schedule(); }, [this] { close(); });
  }

  void on_link_closed(const LinkError& /*error*/) override { close(); }

  size_t count_requests() const { return replies_.size() + sender_.get_queued_count(); }

  size_t count_tenant_requests() const {
    size_t count = 0;
    for (const std::shared_ptr<Session>& session : server_.sessions_) {
      count += session->get_peer().tenant == get_peer().tenant ? session->count_requests() : 0;
    }
    return count;
  }

  /// The tenant's other links go first, so they all take turns.
  void resume_tenant() {
    auto& sessions = server_.sessions_;
    sessions.splice(sessions.end(), sessions, std::ranges::find(sessions, shared_from_this()));
    for (const std::shared_ptr<Session>& session : sessions) {
      if (session->get_peer().tenant == get_peer().tenant) {
        session->request_task_.schedule();
      }
    }
  }

  void close() {
    resume_tenant();
    server_.sessions_.remove_if([this](const std::shared_ptr<Session>& session) { return session.get() == this; });
  }

  /// Takes one request per iteration of the loop.
  void take_request() {
    if (!receiver_ || count_requests() >= kMaxLinkRequestCount || count_tenant_requests() >= kMaxTenantRequestCount) {
      return;
    }
    std::optional<Blob> request;
    try {
      request = receiver_->take_blob();
    } catch (const FormatError&) {
      return close();
    }
    if (!request) {
      return;
    }
    request_task_.schedule();
    replies_.push_back(std::make_shared<Reply>());
    try {
      start_request(std::move(*request));
    } catch (const std::runtime_error& error) {
      *replies_.back() = {describe_failure(error), true};
      send_replies();
    }
  }

  void start_request(Blob request) {
    if (server_.archive_ == nullptr) {
      throw Error(ExitCode::kBadConfiguration, "it keeps no packets, because packets.limit_bytes is 0");
    }
    const int64_t time_s = server_.context_.loop.get_wall_time_s();
    switch (request.type) {
      case ListStreams::kType:
        return list_streams(decode<ListStreams>(request.bytes));
      case ListChunks::kType:
        return list_chunks(decode<ListChunks>(request.bytes), time_s);
      case ReadChunks::kType:
        return read_chunks(decode<ReadChunks>(request.bytes), time_s);
      case FilterChunks::kType:
        return filter_chunks(decode<FilterChunks>(request.bytes), time_s);
      case StoreChunks::kType:
        return store_chunks(std::move(request.bytes), time_s);
      case GetReassemblySettings::kType:
        *replies_.back() = {{request.type, encode(find_reassembly_settings(server_.context_.map.get()))}, true};
        return send_replies();
      default:
        throw FormatError(fmt::format("a request has the unknown type {}", request.type));
    }
  }

  /// An empty `tenant` stands for all.
  void authorize_tenant(const std::string& tenant) const {
    if (!is_administrator() && tenant != get_peer().tenant) {
      spdlog::warn("packet read refused: credential={} tenant={:?}", get_peer().credential_id,
                   tenant.substr(0, kMaxNameBytes));
      throw Error(ExitCode::kAccessDenied,
                  fmt::format("the credential reads only the packets of tenant {}", get_peer().tenant));
    }
  }

  void list_streams(ListStreams request) {
    authorize_tenant(request.tenant);
    const auto list = [request = std::move(request)](const ArchiveStore& store) {
      return encode(store.list_streams(request));
    };
    server_.archive_->submit_query(true, create_job(ListStreams::kType, list), create_completion());
  }

  void list_chunks(ListChunks request, int64_t time_s) {
    authorize_tenant(request.stream.tenant);
    require_valid(request.first_sequence <= request.end_sequence &&
                      request.end_sequence - request.first_sequence <= ListChunks::kMaxSequenceCount &&
                      request.flow_hashes.size() <= ListChunks::kMaxFlowCount,
                  "ListChunks");
    const auto list = [request = std::move(request), time_s](const ArchiveStore& store) {
      return encode(store.list_chunks(request, time_s));
    };
    server_.archive_->submit_query(false, create_job(ListChunks::kType, list), create_completion());
  }

  /// Checks a request of up to `max_bytes`, and returns its line for the read log.
  std::string admit_read(const ReadChunks& request, size_t max_bytes) {
    authorize_tenant(request.stream.tenant);
    const auto get_sequence = [](const ChunkPart& part) { return part.identity.sequence; };
    const std::vector<ChunkPart>& parts = request.parts;
    uint64_t byte_count = 0;
    for (const ChunkPart& part : parts) {
      byte_count += part.size;
    }
    require_valid(!parts.empty() && parts.size() <= ReadChunks::kMaxPartCount && byte_count <= max_bytes &&
                      std::ranges::is_sorted(parts, {}, get_sequence) && get_sequence(parts.back()) < UINT64_MAX &&
                      get_sequence(parts.back()) - get_sequence(parts.front()) < ListChunks::kMaxSequenceCount,
                  "ReadChunks");
    server_.read_bytes_ += byte_count;
    const StreamKey& stream = request.stream;
    std::string line = fmt::format(
        "packet read: credential={} tenant={:?} stream={:?} generation={} lane={} sequences={}-{} bytes={}",
        get_peer().credential_id, stream.tenant.substr(0, kMaxNameBytes), stream.name.substr(0, kMaxNameBytes),
        stream.generation, stream.lane, get_sequence(parts.front()), get_sequence(parts.back()), byte_count);
    if (std::exchange(last_purpose_, request.purpose) != request.purpose) {
      line += fmt::format(" query={:?}", request.purpose.substr(0, ReadChunks::kMaxPurposeBytes));
    }
    return line;
  }

  void filter_chunks(FilterChunks request, int64_t time_s) {
    std::string line = admit_read(request.read, FilterChunks::kMaxBytes);
    require_valid(request.selection.hosts.size() <= PacketSelection::kMaxHostCount &&
                      request.selection.programs.size() <= PacketSelection::kMaxProgramCount &&
                      request.selection.flow_hashes.size() <= ListChunks::kMaxFlowCount,
                  "FilterChunks");
    const auto filter = [request = std::move(request), line = std::move(line), time_s](const ArchiveStore& store) {
      spdlog::info("{}", line);
      return encode(store.filter_chunks(request, time_s));
    };
    server_.archive_->submit_query(false, create_job(FilterChunks::kType, filter), create_completion());
  }

  void read_chunks(ReadChunks request, int64_t time_s) {
    std::string line = admit_read(request, ReadChunks::kMaxBytes);
    const auto read = [request = std::move(request), line = std::move(line), time_s](const ArchiveStore& store) {
      spdlog::info("{}", line);
      return store.read_chunks(request, time_s);
    };
    server_.archive_->submit_query(false, create_job(ReadChunks::kType, read), create_completion());
  }

  void store_chunks(Bytes bytes, int64_t time_s) {
    authorize_tenant("");
    const auto store = [bytes = std::make_shared<Bytes>(std::move(bytes)), time_s,
                        segment_id = server_.context_.loop.generate_random()](ArchiveStore& archive) {
      const auto request = decode<StoreChunks>(*bytes);
      archive.store_chunks(request, segment_id, time_s);
      return encode(static_cast<StoreChunks::Reply>(request.chunks.size()));
    };
    server_.archive_->submit_change(create_job(StoreChunks::kType, store), create_completion());
  }

  std::function<void()> create_completion() {
    return [weak_session = weak_from_this(), reply = replies_.back()] {
      reply->is_complete = true;
      if (const auto session = weak_session.lock()) {
        session->send_replies();
      }
    };
  }

  void send_replies() {
    for (; !replies_.empty() && replies_.front()->is_complete; replies_.pop_front()) {
      sender_.send_blob(std::move(replies_.front()->blob));
    }
  }

  ArchiveServer& server_;
  std::unique_ptr<Link> link_;
  Task request_task_;
  BlobSender sender_;
  std::optional<BlobReceiver> receiver_;
  std::deque<std::shared_ptr<Reply>> replies_;
  std::string last_purpose_;
};

ArchiveServer::ArchiveServer(const ShardContext& context, ShardArchive* archive)
    : context_(context), archive_(archive) {
  context.transport.register_service(Service::kArchive, [this](std::unique_ptr<Link> link) {
    sessions_.push_back(std::make_shared<Session>(*this, std::move(link)));
  });
}

ArchiveServer::~ArchiveServer() {
  context_.transport.register_service(Service::kArchive, [](std::unique_ptr<Link> /*link*/) {});
}

}  // namespace eagerpipe
