// Prints the retained results after the cursors in a file, with the public C++ client, and stores the new cursors
// there.
#include <fstream>
#include <iostream>

#include "eagerpipe/client.h"

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4) {
    throw std::invalid_argument("usage: cursor_client CLUSTER CURSOR_FILE [CONSUMER]");
  }
  eagerpipe::Consumer::Cursors cursors;
  std::ifstream input(argv[2]);
  for (uint32_t key = 0; input >> key;) {
    input >> cursors[key];
  }
  eagerpipe::Consumer consumer({.cluster = argv[1]}, argc == 4 ? argv[3] : "", cursors);
  // A first read asks for its cursors at the end, and a later one keeps the reference.
  const auto* const kept_cursors = cursors.empty() ? nullptr : &consumer.get_cursors();
  while (const auto result = consumer.read_result()) {
    std::cout << result->lines;
  }
  std::ofstream output(argv[2]);
  for (const auto& [key, value] : kept_cursors != nullptr ? *kept_cursors : consumer.get_cursors()) {
    output << key << ' ' << value << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
