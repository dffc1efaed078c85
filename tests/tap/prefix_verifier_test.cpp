#include "tap/prefix_verifier.h"

#include <gtest/gtest.h>

#include "capture/capture_scanner.h"
#include "capture/chunk_cutter.h"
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
  bool has_pending_abort = false;
  std::optional<uint32_t> incomplete_generation;
};

Outcome verify(const std::vector<GenerationState>& generations, ByteView input, ByteView known_head = {},
               const std::vector<GenerationState>& pending_aborts = {},
               const std::vector<InputMapping>& mappings = {}) {
  const auto load_hints = [&](uint32_t /*generation*/) {
    return std::vector{GenerationHint{.head = {known_head.begin(), known_head.end()}}};
  };
  PrefixVerifier verifier(generations, load_hints, mappings, pending_aborts);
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
      return {verdict,
              verifier.get_match(),
              position.offset,
              verifier.depends_on_pending_abort(verdict),
              verifier.has_pending_abort(),
              verifier.find_incomplete_generation(0)};
    }
  }
}

/// A generation of which an abort has discarded every chunk.
GenerationState make_discarded_generation(uint32_t generation) {
  return {generation, {.is_closed = true}, true};
}

size_t find_first_packet_end(ByteView capture) {
  size_t size = kHeaderBytes + 1;
  while (find_record_end(capture, size) <= kHeaderBytes) {
    ++size;
  }
  return size;
}

/// What `send` stores for a generation that holds `input` from the record at `start`.
InputMapping make_mapping(ByteView input, size_t start) {
  const size_t end = find_first_packet_end(input);
  return {.first_packet_end = static_cast<uint32_t>(end),
          .first_packet_checksum = static_cast<uint32_t>(extend_stream_checksum(0, 0, input.first(end))),
          .start_offset = start,
          .offset_difference = start > 0 ? start - kHeaderBytes : 0,
          .had_predecessor = start > 0};
}

/// What a library stores for such a generation.
InputMapping make_library_mapping(ByteView input, size_t start) {
  Bytes content(input.begin(), input.begin() + kHeaderBytes);
  append_bytes(content, input.subspan(std::max(start, kHeaderBytes)));
  InputMapping mapping = make_mapping(content, 0);
  mapping.has_only_first_packet = true;
  return mapping;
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
                            {decode<InputMapping>(encode(mapping))});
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

TEST(PrefixVerifier, IgnoresAPendingAbortWithAnotherFirstPacket) {
  const Bytes input = generate_capture(1);
  const Bytes other_input = generate_capture(2);
  const auto has_pending_abort = [&](ByteView aborted_input, const InputMapping& mapping) {
    return verify({make_discarded_generation(0), make_generation(1, input, 0, input.size())}, input, {},
                  {make_generation(0, aborted_input, 0, 30'000)}, {mapping, make_mapping(input, 0)})
        .has_pending_abort;
  };
  EXPECT_FALSE(has_pending_abort(other_input, make_mapping(other_input, 0)));
  EXPECT_TRUE(has_pending_abort(input, make_mapping(input, 0)));
  // A library's generation can start with any packet of the input.
  EXPECT_TRUE(has_pending_abort(other_input, make_library_mapping(other_input, 0)));
}

TEST(PrefixVerifier, KnownHeadOfALaterGenerationHidesNoLoss) {
  const Bytes input = generate_capture(1);
  const Bytes other_input = generate_capture(2);
  const ByteView head = ByteView(input).first(kStreamHeadBytes);
  const size_t start = find_record_end(input, 2000);
  const GenerationState continuation = make_generation(1, input, start, input.size());
  const auto verify_after_abort = [&](size_t size, const InputMapping& aborted_mapping) {
    return verify({make_discarded_generation(0), continuation}, head.first(size), head, {},
                  {aborted_mapping, make_mapping(input, start)})
        .verdict;
  };
  for (const InputMapping& mapping : {make_mapping(input, 0), make_library_mapping(input, 0)}) {
    EXPECT_EQ(verify_after_abort(start, mapping), Verdict::kSendRest);
    EXPECT_EQ(verify_after_abort(4000, mapping), Verdict::kShorter);
  }
  // The predecessor has expired, and the abort was of another input.
  for (const InputMapping& mapping : {make_mapping(other_input, 0), make_library_mapping(other_input, 0)}) {
    EXPECT_EQ(verify_after_abort(start, mapping), Verdict::kComplete);
  }
  for (const bool had_predecessor : {false, true}) {
    InputMapping mapping = make_mapping(input, start);
    mapping.had_predecessor = had_predecessor;
    const GenerationState after_recovery = make_generation(kGenerationCountPerHistory, input, start, input.size());
    EXPECT_EQ(verify({after_recovery}, head.first(start), head, {}, {mapping}).verdict,
              had_predecessor ? Verdict::kComplete : Verdict::kSendRest);
  }
}

TEST(PrefixVerifier, FindsADiscardedGenerationOfALibrary) {
  const Bytes input = generate_capture(1);
  const size_t lost_start = find_record_end(input, 10'000);
  const size_t lost_end = find_record_end(input, 30'000);
  const GenerationState first = make_generation(0, input, 0, lost_start);
  const GenerationState discarded = make_discarded_generation(1);
  const GenerationState last = make_generation(2, input, lost_end, input.size());
  const InputMapping last_mapping = make_mapping(input, lost_end);
  const auto find_incomplete_generation = [&](const std::vector<GenerationState>& generations,
                                              const std::vector<InputMapping>& mappings) {
    const Outcome outcome = verify(generations, input, {}, {}, mappings);
    EXPECT_EQ(outcome.verdict, Verdict::kComplete);
    return outcome.incomplete_generation;
  };
  EXPECT_EQ(find_incomplete_generation({discarded, last}, {make_library_mapping(input, 0), last_mapping}), 1);
  EXPECT_EQ(find_incomplete_generation({first, discarded, last},
                                       {make_mapping(input, 0), make_library_mapping(input, lost_start), last_mapping}),
            1);

  // Another input's abort is no loss, whether the predecessor is listed or has expired.
  const InputMapping other_mapping = make_library_mapping(generate_capture(2), 0);
  EXPECT_FALSE(find_incomplete_generation({make_generation(0, input, 0, lost_end + 5), discarded, last},
                                          {make_mapping(input, 0), other_mapping, last_mapping}));
  EXPECT_FALSE(find_incomplete_generation({discarded, last}, {other_mapping, last_mapping}));
  // A rerun has sent the discarded part again.
  EXPECT_FALSE(find_incomplete_generation({discarded, last, make_generation(3, input, 0, lost_end)},
                                          {make_library_mapping(input, 0), last_mapping, make_mapping(input, 0)}));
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
