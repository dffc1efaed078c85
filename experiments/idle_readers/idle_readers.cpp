// Runs many readers of tenants without results, each with its own links, so that their cost to the sinks can be
// measured.
#include <deque>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "base/files.h"
#include "client/cluster_connection.h"
#include "client/consumer_client.h"

namespace eagerpipe {
namespace {

/// The readers share only their map, which an idle one does not follow.
class IdleReader final : private ConsumerHandler {
 public:
  IdleReader(ClusterConnection& connection, Network& network, const std::string& credential, std::string tenant)
      : connection_(connection),
        transport_(connection.get_loop(), network, pool_, {}, credential),
        client_(connection.get_loop(), transport_, connection.get_map(),
                {.subscription = {.tenant = std::move(tenant)}}, *this) {}

 private:
  void on_result(const ResultHeader& /*header*/, ByteView /*lines*/) override {}
  void on_refused(const std::string& message) override { connection_.fail(ExitCode::kAccessDenied, message); }

  ClusterConnection& connection_;
  BufferPool pool_{BufferPool::kMinLimitBytes, false};
  Transport transport_;
  ConsumerClient client_;
};

void run_readers(const std::filesystem::path& cluster, size_t reader_count) {
  raise_descriptor_limit();
  const ClientConfig config = load_client_config(cluster);
  ClusterConnection connection(config, CredentialKind::kAdmin, 10s);
  TcpNetwork network(connection.get_loop(), {""});
  std::deque<IdleReader> readers;
  Timer start_timer(connection.get_loop(), [&] {
    if (readers.size() < reader_count) {
      readers.emplace_back(connection, network, config.get_credential(CredentialKind::kAdmin),
                           fmt::format("idle-{}", readers.size()));
    }
  });
  start_timer.start_periodic(4ms);
  connection.run();
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  std::filesystem::path cluster;
  size_t reader_count = 3000;
  CLI::App app("Connects 250 readers per second to a cluster without TLS, and keeps them until it is killed.");
  app.add_option("--cluster", cluster)->required();
  app.add_option("--readers", reader_count);
  CLI11_PARSE(app, argc, argv);
  eagerpipe::run_readers(cluster, reader_count);
}
