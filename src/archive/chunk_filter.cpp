#include "archive/chunk_filter.h"

#include <algorithm>

#include <pcap/pcap.h>

#include "archive/flow_filter.h"
#include "archive/time_sampler.h"
#include "base/error.h"
#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {
namespace {

std::vector<bpf_insn> decode_program(ByteView program) {
  std::vector<bpf_insn> instructions(program.size() / sizeof(bpf_insn));
  std::copy_n(program.data(), instructions.size() * sizeof(bpf_insn), reinterpret_cast<uint8_t*>(instructions.data()));
  return instructions;
}

/// libpcap's own check permits backward jumps, and aborts the process at an operation that it does not know.
bool is_bounded_instruction(const bpf_insn& instruction, size_t instruction_count) {
  const unsigned code = instruction.code;
  switch (BPF_CLASS(code)) {
    case BPF_LD:
      return code == (BPF_LD | BPF_IMM) || code == (BPF_LD | BPF_MEM) || code == (BPF_LD | BPF_LEN) ||
             (code <= UINT8_MAX && BPF_SIZE(code) != (BPF_H | BPF_B) &&
              (BPF_MODE(code) == BPF_ABS || BPF_MODE(code) == BPF_IND));
    case BPF_LDX:
      return code == (BPF_LDX | BPF_IMM) || code == (BPF_LDX | BPF_MEM) || code == (BPF_LDX | BPF_LEN) ||
             code == (BPF_LDX | BPF_MSH | BPF_B);
    case BPF_ALU:
      return code <= (BPF_ALU | BPF_XOR | BPF_X) && code != (BPF_ALU | BPF_NEG | BPF_X);
    case BPF_JMP:
      return BPF_OP(code) == BPF_JA ? code == (BPF_JMP | BPF_JA) && instruction.k < instruction_count
                                    : code <= (BPF_JMP | BPF_JSET | BPF_X);
    default:
      return code == BPF_ST || code == BPF_STX || code == (BPF_RET | BPF_K) || code == (BPF_RET | BPF_A) ||
             code == (BPF_MISC | BPF_TAX) || code == (BPF_MISC | BPF_TXA);
  }
}

/// libpcap does not clear its scratch memory, so a load without a store would branch on the node's stack.
bool initializes_memory(const std::vector<bpf_insn>& instructions) {
  // For each instruction, the words that every path to it has stored.
  std::vector<uint32_t> stored_words(instructions.size() + 1, UINT32_MAX);
  stored_words[0] = 0;
  for (size_t index = 0; index < instructions.size(); ++index) {
    const auto [code, true_offset, false_offset, operand] = instructions[index];
    uint32_t words = stored_words[index];
    if ((code == (BPF_LD | BPF_MEM) || code == (BPF_LDX | BPF_MEM)) && (words >> operand & 1U) == 0) {
      return false;
    }
    words |= code == BPF_ST || code == BPF_STX ? 1U << operand : 0;
    if (code == (BPF_JMP | BPF_JA)) {
      stored_words[index + 1 + operand] &= words;
    } else if (BPF_CLASS(code) == BPF_JMP) {
      stored_words[index + 1 + true_offset] &= words;
      stored_words[index + 1 + false_offset] &= words;
    } else if (BPF_CLASS(code) != BPF_RET) {
      stored_words[index + 1] &= words;
    }
  }
  return true;
}

}  // namespace

bool is_bounded_program(ByteView program) {
  const std::vector<bpf_insn> instructions = decode_program(program);
  return instructions.size() <= PacketSelection::kMaxInstructionCount &&
         std::ranges::all_of(
             instructions,
             [&](const bpf_insn& instruction) { return is_bounded_instruction(instruction, instructions.size()); }) &&
         bpf_validate(instructions.data(), static_cast<int>(instructions.size())) != 0 &&
         initializes_memory(instructions);
}

ChunkFilter::ChunkFilter(const PacketSelection& selection)
    : hosts_(selection.hosts), flow_hashes_(selection.flow_hashes.begin(), selection.flow_hashes.end()) {
  for (const auto& [link_type, program] : selection.programs) {
    if (!is_bounded_program(program)) {
      throw Error(ExitCode::kBadInput, "a filter program is invalid, too long, or has a loop");
    }
    programs_[link_type] = decode_program(program);
  }
}

ChunkFilter::~ChunkFilter() = default;

bool ChunkFilter::may_match(const CapturedPacket& packet) const {
  const auto program = programs_.find(packet.link_type);
  return (program == programs_.end() || bpf_filter(program->second.data(), packet.bytes.data(), packet.wire_bytes,
                                                   static_cast<uint32_t>(packet.bytes.size())) != 0) &&
         hosts_.may_match(packet) && (flow_hashes_.empty() || may_be_in_flows(packet));
}

bool ChunkFilter::may_be_in_flows(const CapturedPacket& packet) const {
  bool is_selected = false;
  const RecordKind kind = visit_innermost_packets(
      packet, [&](const DecodedPacket& decoded) { is_selected |= flow_hashes_.contains(hash_endpoints(decoded)); });
  return is_selected || kind != RecordKind::kWhole;
}

FilteredChunk ChunkFilter::filter_chunk(const ChunkDescriptor& descriptor, ByteView payload) const {
  std::optional<FilteredChunk> chunk = select_packets(descriptor, payload);
  return chunk ? std::move(*chunk) : FilteredChunk{PayloadState::kPresent, {payload.begin(), payload.end()}};
}

std::optional<FilteredChunk> ChunkFilter::select_packets(const ChunkDescriptor& descriptor, ByteView payload) const {
  const CaptureSummary& summary = descriptor.summary;
  const uint64_t head_bytes = summary.aligned_offset - descriptor.offset;
  // A packet without a time takes that of its predecessor, so no packet near one is left out.
  if (!summary.is_self_contained || summary.times.max_ns == INT64_MAX || !descriptor.end_state.is_known() ||
      head_bytes >= payload.size() || descriptor.end_state.input_bytes != descriptor.get_end_offset()) {
    return std::nullopt;
  }
  CaptureReader reader = descriptor.end_state.load_reader();
  const uint64_t end_offset = reader.get_offset();
  const uint64_t tail_offset = reader.get_input_bytes();
  reader.skip_to(summary.aligned_offset);
  FilteredChunk chunk{PayloadState::kPresent, Bytes(payload.begin(), payload.begin() + head_bytes), true};
  ByteView input = payload.subspan(head_bytes);
  TimeSampler time_sampler;
  for (CaptureReader::Item item; reader.read_item(input, CaptureReader::InputState::kPaused, item);) {
    const bool is_packet = item.outcome == CaptureParser::Outcome::kPacket;
    const CapturedPacket& packet = item.packet;
    if (!item.outcome || !item.damage.empty()) {
      return std::nullopt;
    }
    const bool is_match = is_packet && may_match(packet);
    if (is_packet && !flow_hashes_.empty() ? time_sampler.sample_time(packet.time_ns, is_match) : is_match) {
      const ByteView bytes = is_match ? packet.bytes : ByteView();
      chunk.packets.push_back({item.offset, packet.time_ns, static_cast<uint32_t>(bytes.size()), packet.wire_bytes,
                               packet.link_type, packet.fcs_bytes});
      append_bytes(chunk.packet_bytes, bytes);
    }
  }
  if (reader.get_offset() != end_offset || tail_offset < summary.aligned_offset) {
    return std::nullopt;
  }
  append_bytes(chunk.tail, payload.subspan(tail_offset - descriptor.offset));
  return chunk;
}

}  // namespace eagerpipe
