#pragma once

#include <optional>

#include <cereal/types/optional.hpp>

#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// SSH, or the protocol with logins, whose usual port is `port`.
AppProtocol get_line_protocol(uint16_t port);

/// Whether `line`, without its line end, is an IMAP command whose syntax is rare in other text.
bool is_imap_command(std::string_view line);

/// Detects FTP, POP3, IMAP and SMTP by the lines of a flow or of a CONNECT tunnel. A line of a log or a text file can
/// have the syntax of a command, so the port, the greeting or the client's other lines must confirm it.
struct LoginDetector {
  /// Of an IMAP LOGIN that nothing had confirmed. Its event is due once the flow proves to be IMAP.
  std::optional<int64_t> imap_login_time_ns;
  /// FTP also stands for SMTP, which has the same greeting.
  AppProtocol greeting_protocol = AppProtocol::kUnknown;
  /// The client has sent a line that is no command.
  bool has_other_text = false;
  /// It has sent an IMAP command other than LOGIN.
  bool has_imap_command = false;

  /// Returns the protocol that `line`, which has its line end, proves. `port_protocol` is from get_line_protocol.
  AppProtocol add_line(Direction direction, std::string_view line, AppProtocol port_protocol, int64_t time_ns);

  /// Emits the login that has waited for the detection of `protocol`. Returns false if there is none.
  bool emit_earlier_login(AppProtocol protocol, AnalyzerContext& context) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(imap_login_time_ns, greeting_protocol, has_other_text, has_imap_command);
  }
};

}  // namespace eagerpipe
