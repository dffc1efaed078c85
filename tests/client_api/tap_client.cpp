// Sends each file that a line of stdin names, with send_file or as one chunk, and prints the outcome of the call.
// The line "next" starts a generation, and handle_fork_command describes other lines.
#include <fstream>
#include <iostream>

#include "eagerpipe/client.h"
#include "fork_commands.h"

int main(int argc, char** argv) try {
  if (argc != 4) {
    throw std::invalid_argument("usage: tap_client CLUSTER STREAM files|chunks");
  }
  const eagerpipe::ClientOptions options{.cluster = argv[1]};
  std::optional<eagerpipe::Tap> tap;
  if (std::string_view(argv[3]) == "chunks") {
    tap.emplace(options, argv[2]);
  }
  for (std::string path; std::getline(std::cin, path);) {
    try {
      if (path == "next") {
        tap->start_next_generation();
      } else if (path.starts_with("fork")) {
        handle_fork_command(path, tap);
      } else if (std::ifstream file(path, std::ios::binary); tap) {
        tap->send_chunk(eagerpipe::to_bytes(std::string(std::istreambuf_iterator<char>(file), {})));
      } else {
        eagerpipe::send_file(options, argv[2], path);
      }
      std::cout << "accepted\n" << std::flush;
    } catch (const std::invalid_argument&) {
      std::cout << "invalid_argument\n" << std::flush;
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
