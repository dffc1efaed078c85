#pragma once

#include "stages/decode/analyzer.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

/// Emits a `login` event for the first FTP, POP3, IMAP or SMTP command that sends a password in the clear. The event
/// never has the password.
class LoginAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) {
    return direction == kToClient;
  }
  size_t get_buffered_bytes() const { return lines_.get_partial_line().size(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t /*version*/) {
    archive(lines_, is_anonymous_);
  }

 private:
  /// Returns false if no login can follow.
  bool process_command(std::string_view line, AnalyzerContext& context);

  LineReader lines_;
  /// The password of an anonymous FTP user is no secret.
  bool is_anonymous_ = false;
};

}  // namespace eagerpipe
