#include "stages/reassembly/payload_hasher.h"

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

TEST(PayloadHasher, EqualsOpensslForInterleavedMessagesWithEveryKernel) {
  std::mt19937 random(1);
  std::string source(100'000, '\0');
  std::ranges::generate(source, [&] { return static_cast<char>(random()); });
  for (const Sha256Kernels kernels : {get_portable_sha256_kernels(), select_sha256_kernels()}) {
    for (const size_t message_count : {1, 2, 3, 15, 16, 17, 500}) {
      PayloadHasher hasher(kernels);
      std::vector<Sha256State> states(message_count);
      std::vector<std::string> messages(message_count);
      for (int step = 0; step < 1500; ++step) {
        const size_t index = random() % message_count;
        const auto piece =
            std::string_view(source).substr(random() % 90'000, 1 + random() % (step % 2 == 0 ? 70 : 3000));
        messages[index] += piece;
        step % 7 == 0 ? hasher.add_copy(states[index], to_bytes(std::string(piece)))
                      : hasher.add(states[index], to_bytes(piece));
      }
      for (size_t index = 0; index < message_count; ++index) {
        ASSERT_EQ(hasher.finish(states[index]), compute_sha256(messages[index])) << message_count << " " << index;
      }
    }
  }
}

}  // namespace
}  // namespace eagerpipe::testing
