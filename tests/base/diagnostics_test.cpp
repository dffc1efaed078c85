#include "base/diagnostics.h"

#include <array>
#include <csignal>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace eagerpipe {
namespace {

[[noreturn]] void print_and_exit(int stderr_descriptor) {
  std::signal(SIGPIPE, SIG_DFL);
  ::dup2(stderr_descriptor, STDERR_FILENO);
  print_diagnostic("{} packets\n", 3);
  ::_exit(0);
}

int open_pipe_without_reader() {
  std::array<int, 2> descriptors{};
  return ::pipe(descriptors.data()) == 0 && ::close(descriptors[0]) == 0 ? descriptors[1] : -1;
}

TEST(Diagnostics, FullDiskDoesNotEndProcess) {
  EXPECT_EXIT(print_and_exit(::open("/dev/full", O_WRONLY)), testing::ExitedWithCode(0), "^$");
}

TEST(Diagnostics, PipeWithoutReaderDoesNotEndProcess) {
  EXPECT_EXIT(print_and_exit(open_pipe_without_reader()), testing::ExitedWithCode(0), "^$");
}

}  // namespace
}  // namespace eagerpipe
