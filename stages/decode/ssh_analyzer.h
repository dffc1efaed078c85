#pragma once

#include "stages/decode/analyzer.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

inline bool starts_with_ssh_banner(ByteView payload) {
  return to_text(payload).starts_with("SSH-2.0-") || to_text(payload).starts_with("SSH-1.");
}

/// Emits one event with the identification strings of both sides (RFC 4253, section 4.2), or with those that it got.
class SshAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return false; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    for (Side& side : sides_) {
      archive(side.lines, side.versions);
    }
    if (version >= 2) {
      archive(time_ns_);
    }
  }

 private:
  struct Side {
    LineReader lines;
    /// "protoversion-softwareversion"; empty until the identification string is complete.
    std::string versions;
  };

  std::array<Side, 2> sides_;
  /// Of the later identification line; 0 if a snapshot of version 1 did not store it.
  int64_t time_ns_ = 0;
};

}  // namespace eagerpipe
