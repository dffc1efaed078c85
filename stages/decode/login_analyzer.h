#pragma once

#include "stages/decode/analyzer.h"
#include "stages/decode/line_reader.h"

namespace eagerpipe {

/// Text in a mail can start with a command's name, so the arguments must fit too.
bool is_smtp_command(std::string_view line);

/// Emits a `login` event for the first FTP, POP3, IMAP or SMTP command that sends a password in the clear. The event
/// never has the password.
class LoginAnalyzer : public AnalyzerDefaults {
 public:
  void set_tunneled_protocol(AppProtocol protocol) { tunneled_protocol_ = protocol; }

  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  bool accepts_tls(Direction /*direction*/) const { return message_bytes_ == 0; }
  size_t get_buffered_bytes() const {
    return lines_.get_partial_line().size() + reply_lines_.get_partial_line().size();
  }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    archive(lines_, is_anonymous_);
    if (version >= 5) {
      archive(reply_lines_, message_bytes_, phase_, tunneled_protocol_, is_data_accepted_);
    }
  }

 private:
  /// Snapshots store these values.
  enum class Phase : uint8_t {
    kCommands,
    /// After SMTP's DATA, which the server may refuse.
    kPossibleMessage,
    /// Up to a line with one dot.
    kMessage,
    /// After the size of an IMAP literal that the server may refuse.
    kPossibleLiteral,
    /// After a gap of SMTP or IMAP, in which a message may have begun.
    kAfterGap,
  };

  AppProtocol get_protocol(const FlowDescription& flow) const {
    return tunneled_protocol_ == AppProtocol::kUnknown ? flow.app_protocol : tunneled_protocol_;
  }
  void process_reply(std::string_view line);
  /// Returns false if no login can follow.
  bool process_line(std::string_view line, AnalyzerContext& context);
  /// Returns whether `line` belongs to an SMTP message, whose lines are no commands.
  bool skip_message_line(std::string_view line);
  /// Returns false after a login.
  bool process_command(std::string_view line, AnalyzerContext& context);
  void read_literal_size(std::string_view line);

  LineReader lines_;
  LineReader reply_lines_;
  /// The rest of a BDAT chunk or an IMAP literal.
  uint64_t message_bytes_ = 0;
  Phase phase_ = Phase::kCommands;
  AppProtocol tunneled_protocol_ = AppProtocol::kUnknown;
  /// The server has asked for a message that has not begun.
  bool is_data_accepted_ = false;
  /// The password of an anonymous FTP user is no secret.
  bool is_anonymous_ = false;
};

/// Adds the `login` event to the analyzer of a protocol's transactions.
template <class Analyzer>
class WithLogin : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context) {
    if (!is_login_done_ && !login_.process(direction, payload, context)) {
      continue_after_login();
    }
    return analyzer_.process(direction, payload, context);
  }

  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
    if (!is_login_done_) {
      login_.skip(direction, gap_bytes, context);
    }
    return analyzer_.skip(direction, gap_bytes, context);
  }

  bool continue_after_login() {
    login_ = {};
    is_login_done_ = true;
    return true;
  }

  void finish(AnalyzerContext& context) { analyzer_.finish(context); }
  bool accepts_tls(Direction direction) const { return analyzer_.accepts_tls(direction); }
  size_t get_buffered_bytes() const { return login_.get_buffered_bytes() + analyzer_.get_buffered_bytes(); }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    archive(is_login_done_);
    login_.serialize(archive, version);
    analyzer_.serialize(archive, version);
  }

 private:
  Analyzer analyzer_;
  LoginAnalyzer login_;
  bool is_login_done_ = false;
};

}  // namespace eagerpipe
