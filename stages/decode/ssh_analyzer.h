#pragma once

#include "stages/decode/analyzer.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

/// Emits one event with the identification strings of both sides (RFC 4253, section 4.2), or with those that it got.
class SshAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls() const { return false; }
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    for (Side& side : sides_) {
      archive(side.lines, side.versions);
    }
  }

 private:
  struct Side {
    LineReader lines;
    /// "protoversion-softwareversion"; empty until the identification string is complete.
    std::string versions;
  };

  std::array<Side, 2> sides_;
};

}  // namespace eagerpipe
