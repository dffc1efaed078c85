// Reads a consumer's retained results with the public C++ client, whatever it has committed. Prints "piece SIZE" or
// "end SIZE" for each, and "missing DESCRIPTION" for what the sink no longer has.
#include <iostream>

#include "eagerpipe/client.h"

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("usage: reread_client CLUSTER CONSUMER");
  }
  eagerpipe::Consumer consumer({.cluster = argv[1]}, argv[2], {}, eagerpipe::Consumer::Start::kAfterGivenCursors);
  while (const auto result = consumer.read_result()) {
    std::cout << (consumer.is_result_partial() ? "piece " : "end ") << result->lines.size() << '\n';
  }
  for (const std::string& description : consumer.take_missing_results()) {
    std::cout << "missing " << description << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
