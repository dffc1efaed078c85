#include "tap/prefix_verifier.h"

#include <gtest/gtest.h>

#include "capture/chunk_cutter.h"
#include "tap/capture_scanner.h"
#include "traffic/traffic_generator.h"
#include "transport/link.h"

namespace eagerpipe {
namespace {

using Verdict = PrefixVerifier::Verdict;

constexpr size_t kHeaderBytes = 24;

Bytes generate_capture(uint64_t seed) {
  Bytes bytes(50'000);
  TrafficGenerator generator(seed, 1e6);
  generator.start_chunk(bytes.size());
  generator.generate(bytes);
  return bytes;
}

/// The end of the last whole record within `size` bytes.
size_t find_record_end(ByteView capture, size_t size) {
  return CaptureScanner().scan(capture.first(size));
}

/// A generation that holds `input` from the record at `start` up to `end`.
GenerationState make_generation(uint32_t generation, ByteView input, size_t start, size_t end, bool is_closed = true) {
  const size_t preamble_bytes = start > 0 ? kHeaderBytes : 0;
  return {generation, {1, preamble_bytes + end - start, extend_stream_checksum(0, 0, input.first(end)), is_closed}};
}

std::vector<GenerationHint> load_no_hints(uint32_t /*generation*/) {
  return {};
}

struct Outcome {
  Verdict verdict = Verdict::kUndecided;
  PrefixVerifier::Match match;
  size_t read_bytes = 0;
  bool depends_on_pending_abort = false;
};

Outcome verify(const std::vector<GenerationState>& generations, ByteView input, ByteView known_head = {},
               const std::vector<GenerationState>& pending_aborts = {}) {
  const auto load_hints = [&](uint32_t /*generation*/) {
    return std::vector{GenerationHint{.head = {known_head.begin(), known_head.end()}}};
  };
  PrefixVerifier verifier(generations, load_hints, false, {}, pending_aborts);
  ChunkCutter cutter(3000);
  cutter.append(input);
  cutter.finish();
  CaptureScanner scanner;
  for (InputPosition position;;) {
    const ChunkCutter::Chunk cut = cutter.take_chunk().value();
    InputChunk chunk{.bytes = {cut.bytes.begin(), cut.bytes.end()},
                     .start = position,
                     .preamble = scanner.encode_preamble(),
                     .is_last = cut.is_last};
    scanner.scan(cut.bytes);
    chunk.end =
        position = {position.index + 1, cut.offset + cut.bytes.size(),
                    extend_stream_checksum(position.checksum, cut.offset, cut.bytes), scanner.get_packet_count()};
    if (const Verdict verdict = verifier.add_fragment(chunk); verdict != Verdict::kUndecided) {
      return {verdict, verifier.get_match(), position.offset, verifier.depends_on_pending_abort(verdict)};
    }
  }
}

TEST(PrefixVerifier, PredecessorThatExpiresAfterARecoveryIsNoLoss) {
  const Bytes input = generate_capture(1);
  const size_t start = find_record_end(input, 10'000);
  const InputChunk chunk{
      .bytes = input, .end = {1, input.size(), extend_stream_checksum(0, 0, input), 1}, .is_last = true};
  for (const bool had_predecessor : {false, true}) {
    const InputMapping mapping{
        .start_offset = start, .offset_difference = start - kHeaderBytes, .had_predecessor = had_predecessor};
    PrefixVerifier verifier({make_generation(kGenerationCountPerHistory, input, start, input.size())}, load_no_hints,
                            false, {decode<InputMapping>(encode(mapping))});
    EXPECT_EQ(verifier.add_fragment(chunk), Verdict::kComplete);
    EXPECT_EQ(verifier.find_incomplete_generation(0).has_value(), !had_predecessor);
  }
}

TEST(PrefixVerifier, ResumesInsideChunk) {
  const Bytes input = generate_capture(1);
  for (const size_t accepted_bytes : {0, 24, 4096, 9000, 10'001}) {
    const Outcome outcome = verify({make_generation(0, input, 0, accepted_bytes, false)}, input);
    EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
    EXPECT_EQ(outcome.match.generation, 0);
    EXPECT_EQ(outcome.match.offset, accepted_bytes);
  }
}

TEST(PrefixVerifier, FindsWholeInputInAnEarlierGeneration) {
  const Bytes input = generate_capture(1);
  const Bytes other = generate_capture(2);
  const std::vector generations{make_generation(0, input, 0, input.size()), make_generation(1, other, 0, 9000)};
  EXPECT_EQ(verify(generations, input).verdict, Verdict::kComplete);
}

TEST(PrefixVerifier, FollowsInputThroughSeveralGenerations) {
  const Bytes input = generate_capture(1);
  const size_t first_end = find_record_end(input, 9000);
  const size_t second_end = find_record_end(input, 30'000);
  // Generation 0 ends inside a record, which generation 2 repeats.
  std::vector generations{make_generation(0, input, 0, first_end + 5), make_generation(1, generate_capture(2), 0, 7000),
                          make_generation(2, input, first_end, second_end)};
  const Outcome outcome = verify(generations, input);
  EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
  EXPECT_EQ(outcome.match.record_offset, second_end);
  generations.push_back(make_generation(3, input, second_end, input.size()));
  EXPECT_EQ(verify(generations, input).verdict, Verdict::kComplete);
}

TEST(PrefixVerifier, IgnoresClosedGenerationWithOnlyAHeader) {
  const Bytes input = generate_capture(1);
  EXPECT_FALSE(verify({make_generation(0, input, 0, kHeaderBytes)}, input).match.generation);
}

TEST(PrefixVerifier, RecognizesShorterRepetition) {
  const Bytes input = generate_capture(1);
  const std::vector generations{make_generation(0, input, 0, input.size())};
  EXPECT_EQ(verify(generations, ByteView(input).first(9000)).verdict, Verdict::kShorter);
  const ByteView head = ByteView(input).first(kStreamHeadBytes);
  EXPECT_EQ(verify(generations, head.first(3000), head).verdict, Verdict::kComplete);
  EXPECT_EQ(verify(generations, head.first(3000)).verdict, Verdict::kSendRest);
  EXPECT_EQ(verify(generations, ByteView(generate_capture(2)).first(3000), head).verdict, Verdict::kSendRest);
}

TEST(PrefixVerifier, AbortedGenerationLacksOnlyWhatFollowsItsEnd) {
  const Bytes input = generate_capture(1);
  const size_t end = find_record_end(input, 30'000);
  GenerationState generation = make_generation(0, input, 0, end);
  generation.has_lost_data = true;
  EXPECT_EQ(verify({generation}, ByteView(input).first(9000)).verdict, Verdict::kShorter);
  const Outcome outcome = verify({generation}, input);
  EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
  EXPECT_EQ(outcome.match.record_offset, end);
}

TEST(PrefixVerifier, OnlyInputThatWouldBeSkippedDependsOnAPendingAbort) {
  const Bytes input = generate_capture(1);
  const Bytes other_input = generate_capture(2);
  const size_t start = find_record_end(input, 10'000);
  const auto depends_on_abort = [&](ByteView rerun) {
    return verify({make_generation(0, input, 0, start),
                   {1, {.is_closed = true}, true},
                   make_generation(2, other_input, 0, other_input.size())},
                  rerun, {}, {make_generation(1, input, start, find_record_end(input, 30'000))})
        .depends_on_pending_abort;
  };
  EXPECT_TRUE(depends_on_abort(input));
  EXPECT_TRUE(depends_on_abort(ByteView(input).first(20'000)));
  EXPECT_FALSE(depends_on_abort(ByteView(input).first(start)));
  EXPECT_FALSE(depends_on_abort(other_input));
  EXPECT_FALSE(depends_on_abort(generate_capture(3)));
}

TEST(PrefixVerifier, LongestGenerationListFitsIntoAReply) {
  const StreamOpened opened{.generations = std::vector<GenerationState>(StreamOpened::kMaxGenerationCount),
                            .input_mappings = std::vector<InputMapping>(StreamOpened::kMaxGenerationCount),
                            .pending_aborts = std::vector<GenerationState>(StreamOpened::kMaxPendingAbortCount)};
  EXPECT_LE(encode(opened).size(), kMaxControlMessageBytes);
}

// Version 0.1.0 sent a grown file whole, so each of its generations starts at offset 0.
TEST(PrefixVerifier, SendsTheRestAfterGenerationsThatRepeatEachOther) {
  const Bytes input = generate_capture(1);
  const size_t second_end = find_record_end(input, 40'000);
  const Outcome outcome = verify(
      {make_generation(0, input, 0, find_record_end(input, 30'000)), make_generation(1, input, 0, second_end)}, input);
  EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
  EXPECT_EQ(outcome.match.record_offset, second_end);
}

TEST(PrefixVerifier, FindsOneChangedByte) {
  const Bytes accepted = generate_capture(1);
  Bytes input = accepted;
  input[40'000] ^= 1;
  const Outcome outcome = verify({make_generation(0, accepted, 0, accepted.size())}, input);
  EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
  EXPECT_FALSE(outcome.match.generation);
}

TEST(PrefixVerifier, DecidesOnDifferentHeadAtOnce) {
  const Outcome outcome = verify({make_generation(0, generate_capture(1), 0, 50'000)}, generate_capture(2));
  EXPECT_EQ(outcome.verdict, Verdict::kSendRest);
  EXPECT_LT(outcome.read_bytes, kStreamHeadBytes + 3000);
}

// Version 0.2.0 numbered the fragments of directories and interfaces.
TEST(PrefixVerifier, FindsNumberedFragmentInAnyGeneration) {
  constexpr uint64_t kBase = UINT64_MAX - 1;
  PrefixVerifier verifier({{3, {2, 0, kBase + 1, true}}, {4, {9, 0, kBase + 3, true}}, {5, {1, 0, kBase / 2, false}}},
                          load_no_hints);
  for (uint64_t index = 0; index <= 3; ++index) {
    const InputChunk fragment{.start = {.index = index, .checksum = kBase + index, .packet_count = index},
                              .end = {.index = index + 1, .checksum = kBase + index + 1, .packet_count = index + 1},
                              .may_be_accepted = true};
    EXPECT_EQ(verifier.add_fragment(fragment), Verdict::kUndecided);
  }
  EXPECT_EQ(verifier.finish(), Verdict::kSendRest);
  // A live input never finishes, so the first fragment that no earlier sender had must decide.
  const InputChunk new_fragment{.bytes = Bytes(100),
                                .start = {.index = 4, .checksum = kBase + 4, .packet_count = 4},
                                .end = {.index = 5, .offset = 100, .checksum = kBase + 5, .packet_count = 5}};
  EXPECT_EQ(verifier.add_fragment(new_fragment), Verdict::kSendRest);
  EXPECT_EQ(verifier.get_match().generation, 4);
  EXPECT_EQ(verifier.get_match().position.index, 3);
}

}  // namespace
}  // namespace eagerpipe
