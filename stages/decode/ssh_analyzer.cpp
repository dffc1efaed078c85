#include "stages/decode/ssh_analyzer.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kIdentificationPrefix = "SSH-";
constexpr size_t kMaxIdentificationBytes = 255;

}  // namespace

bool SshAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  // A server may send other lines first.
  for (std::string_view input = to_text(payload); side.versions.empty() && !input.empty();) {
    if (const auto line = side.lines.take_line(input, context.scratch.line);
        line && line->starts_with(kIdentificationPrefix)) {
      // Comments follow the first space.
      const size_t end = std::min(line->find(' '), kMaxIdentificationBytes);
      side.versions = line->substr(0, end).substr(kIdentificationPrefix.size());
      time_ns_ = context.time_ns;
    }
  }
  return sides_[kToServer].versions.empty() || sides_[kToClient].versions.empty();
}

bool SshAnalyzer::skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) {
  sides_[direction].lines.clear();
  return true;
}

void SshAnalyzer::finish(AnalyzerContext& context) {
  Bytes& fields = context.begin_fields();
  for (const Direction direction : {kToServer, kToClient}) {
    const std::string_view versions = sides_[direction].versions;
    if (const size_t dash = versions.find('-'); dash != std::string_view::npos) {
      const bool is_client = direction == kToServer;
      append_field(fields, is_client ? FieldId::kSshClientProtocol : FieldId::kSshServerProtocol,
                   versions.substr(0, dash));
      append_field(fields, is_client ? FieldId::kSshClientSoftware : FieldId::kSshServerSoftware,
                   versions.substr(dash + 1));
    }
  }
  if (!fields.empty()) {
    context.emit_event(EventType::kSsh, fields, time_ns_ == 0 ? context.time_ns : time_ns_);
  }
}

size_t SshAnalyzer::get_buffered_bytes() const {
  size_t size = 0;
  for (const Side& side : sides_) {
    size += side.lines.get_partial_line().size() + side.versions.size();
  }
  return size;
}

}  // namespace eagerpipe
