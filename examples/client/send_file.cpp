// Sends a capture as the next generation of a stream, or resumes the generation that an earlier run left open.
#include <fstream>
#include <iostream>

#include "eagerpipe/client.h"

int main(int argc, char** argv) try {
  if (argc != 4) {
    throw std::invalid_argument("usage: send_file CLUSTER STREAM FILE");
  }
  const uint64_t file_bytes = std::filesystem::file_size(argv[3]);
  eagerpipe::Tap tap({.cluster = argv[1]}, argv[2]);
  std::ifstream file(argv[3], std::ios::binary);
  if (tap.is_closed() || !tap.skip_accepted_input(file)) {
    tap.start_next_generation();
  }
  file.clear();
  file.exceptions(std::ios::failbit);
  file.seekg(static_cast<std::streamoff>(tap.get_accepted_bytes()));
  while (!tap.is_closed()) {
    const uint64_t remaining_bytes = file_bytes - tap.get_accepted_bytes();
    std::string chunk(std::min<uint64_t>(remaining_bytes, 100'000), '\0');
    file.read(chunk.data(), std::ssize(chunk));
    tap.send_chunk(eagerpipe::to_bytes(chunk), chunk.size() == remaining_bytes);
    std::cout << "generation " << tap.get_generation() << ": " << tap.get_accepted_bytes() << " bytes" << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
