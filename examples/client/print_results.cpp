// Prints a consumer's next results, at most COUNT, and commits them. It ends after a second without a new result.
#include <iostream>

#include "eagerpipe/client.h"

int main(int argc, char** argv) try {
  if (argc != 4) {
    throw std::invalid_argument("usage: print_results CLUSTER CONSUMER COUNT");
  }
  eagerpipe::Consumer consumer({.cluster = argv[1]}, argv[2]);
  std::cout.exceptions(std::ios::badbit);
  for (uint64_t count = std::stoull(argv[3]); count > 0; --count) {
    const auto result = consumer.read_result(std::chrono::seconds(1));
    if (!result) {
      break;
    }
    std::cout << result->lines;
  }
  std::cout.flush();
  consumer.commit();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
