// For each line of stdin, reads with the public C++ client until it returns nothing, and prints the number of results.
// The line "wait" instead waits without limit for one result, and handle_fork_command describes other lines.
#include <iostream>

#include "eagerpipe/client.h"
#include "fork_commands.h"

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) {
    throw std::invalid_argument("usage: polling_client CLUSTER [CONSUMER]");
  }
  std::optional<eagerpipe::Consumer> consumer(
      std::in_place, eagerpipe::ClientOptions{.cluster = argv[1], .timeout = std::chrono::seconds::max()},
      argc == 3 ? argv[2] : "");
  for (std::string line; std::getline(std::cin, line);) {
    size_t result_count = 0;
    if (line == "wait") {
      result_count = consumer->read_result(std::chrono::milliseconds::max()) ? 1 : 0;
    } else if (line.starts_with("fork")) {
      handle_fork_command(line, consumer);
    }
    while (line.empty() && consumer->read_result()) {
      ++result_count;
    }
    std::cout << result_count << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
