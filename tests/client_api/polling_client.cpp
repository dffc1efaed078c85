// For each line of stdin, reads with the public C++ client until it returns nothing, and prints the number of results.
// The line "wait" instead waits without limit for one result.
#include <iostream>

#include "eagerpipe/client.h"

int main(int argc, char** argv) try {
  if (argc != 2) {
    throw std::invalid_argument("usage: polling_client CLUSTER");
  }
  eagerpipe::Consumer consumer({.cluster = argv[1], .timeout = std::chrono::seconds::max()}, "");
  for (std::string line; std::getline(std::cin, line);) {
    size_t result_count = 0;
    if (line == "wait") {
      result_count = consumer.read_result(std::chrono::milliseconds::max()) ? 1 : 0;
    }
    while (line.empty() && consumer.read_result()) {
      ++result_count;
    }
    std::cout << result_count << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
