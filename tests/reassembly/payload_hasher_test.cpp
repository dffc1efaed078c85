#include "stages/reassembly/payload_hasher.h"

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

/// Each kernel, with those that follow it for fewer messages.
std::vector<std::vector<Sha256Kernel>> list_kernel_choices() {
  std::vector<std::vector<Sha256Kernel>> choices;
  for (auto kernels = select_sha256_kernels(); !kernels.empty(); kernels.erase(kernels.begin())) {
    choices.push_back(kernels);
  }
  return choices;
}

class PayloadHasherTest : public ::testing::TestWithParam<std::vector<Sha256Kernel>> {
 protected:
  struct Message {
    Sha256State state;
    std::string text;
  };

  PayloadHasherTest() {
    std::ranges::generate(source_, [&] { return static_cast<char>(random_()); });
  }

  void append_random_bytes(Message& message, size_t size, const void* owner) {
    const auto piece = std::string_view(source_).substr(random_() % (source_.size() - size), size);
    message.text += piece;
    hasher_.add(message.state, to_bytes(piece), owner);
  }

  std::mt19937 random_{1};
  std::string source_ = std::string(2'000'000, '\0');
  PayloadHasher hasher_{GetParam()};
};

TEST_P(PayloadHasherTest, EqualsOpensslForInterleavedMessages) {
  for (const size_t message_count : {1, 2, 3, 9, 10, 15, 16, 17, 500}) {
    std::vector<Message> messages(message_count);
    for (int step = 0; step < 2500; ++step) {
      append_random_bytes(messages[random_() % message_count], 1 + random_() % (step % 2 == 0 ? 70 : 3000), this);
    }
    for (Message& message : messages) {
      ASSERT_EQ(hasher_.finish(message.state), compute_sha256(message.text)) << message_count;
    }
  }
}

TEST_P(PayloadHasherTest, HashesPiecesThatEndAtPageBoundariesOrExceedThePool) {
  for (const size_t size : {64, 2047, 2048, 2049, 4096, 1'500'000}) {
    Message message;
    append_random_bytes(message, size, this);
    hasher_.flush(this);
    append_random_bytes(message, size, this);
    ASSERT_EQ(hasher_.finish(message.state), compute_sha256(message.text)) << size;
  }
}

TEST_P(PayloadHasherTest, RestoresOneOwnerWhileOthersAreQueuedOrDestroyed) {
  std::vector<std::unique_ptr<Message>> messages(40);
  std::ranges::generate(messages, [] { return std::make_unique<Message>(); });
  for (int step = 0; step < 3000; ++step) {
    auto& message = messages[random_() % messages.size()];
    append_random_bytes(*message, 1 + random_() % 9000, &message);
    if (step % 50 == 0) {
      message = std::make_unique<Message>();
    } else if (step % 7 == 0) {
      hasher_.flush(&message);
      Bytes snapshot;
      ByteWriter writer{snapshot};
      message->state.save(writer);
      message->state = {.length = message->text.size()};
      ByteReader reader{snapshot};
      message->state.load(reader);
    }
  }
  for (const auto& message : messages) {
    ASSERT_EQ(hasher_.finish(message->state), compute_sha256(message->text));
  }
}

INSTANTIATE_TEST_SUITE_P(EveryKernel, PayloadHasherTest, ::testing::ValuesIn(list_kernel_choices()));

}  // namespace
}  // namespace eagerpipe::testing
