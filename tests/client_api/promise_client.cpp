// The tap and the consumer of tests/system/recorded_load.py that use the public C++ client.
#include <iostream>
#include <span>

#include "eagerpipe/client.h"

namespace eagerpipe {
namespace {

constexpr int kResultsPerConsumer = 500;
constexpr int kResultsPerCommit = 20;
static_assert(kResultsPerConsumer % kResultsPerCommit == 0);

/// Reads "SIZE IS_LAST\n" and SIZE bytes per chunk from stdin, and prints the accepted byte count after each.
void send_chunks(const ClientOptions& options, const std::string& stream_name) {
  Tap tap(options, stream_name);
  size_t size = 0;
  bool is_last = false;
  while (std::cin >> size >> is_last) {
    std::string chunk(size, '\0');
    std::cin.ignore().read(chunk.data(), std::ssize(chunk));
    tap.send_chunk(to_bytes(chunk), is_last);
    std::cout << tap.get_accepted_bytes() << '\n' << std::flush;
  }
}

void print_next_result(Consumer& consumer) {
  std::optional<ChunkResult> result;
  while (!result) {
    result = consumer.read_result(std::chrono::seconds(1));
  }
  std::cout << result->lines << std::flush;
}

/// Prints results until the process is killed. Each Consumer is replaced by one that continues, alternately, from its
/// uncommitted cursors and from its commit.
[[noreturn]] void print_results(const ClientOptions& options, const std::string& consumer_name) {
  Consumer::Cursors cursors;
  for (bool should_commit = false;; should_commit = !should_commit) {
    Consumer consumer(options, consumer_name, cursors);
    for (int count = 0; count <= kResultsPerConsumer; ++count) {
      if (count > 0) {
        print_next_result(consumer);
      }
      if (should_commit && count % kResultsPerCommit == 0) {
        consumer.commit();
      }
    }
    cursors = should_commit ? Consumer::Cursors() : consumer.get_cursors();
  }
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) try {
  const std::span arguments(argv, argc);
  if (arguments.size() != 4) {
    throw std::invalid_argument("usage: promise_client tap|consumer CLUSTER NAME");
  }
  const eagerpipe::ClientOptions options{.cluster = arguments[2]};
  const bool is_tap = std::string_view(arguments[1]) == "tap";
  (is_tap ? eagerpipe::send_chunks : eagerpipe::print_results)(options, arguments[3]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
