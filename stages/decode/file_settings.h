#pragma once

namespace eagerpipe {

class SettingsReader;

/// Which transfers give `fileinfo` events, and with which hashes. journal/protocol-events.md has the costs.
struct FileSettings {
  /// Off because the bodies are otherwise not forwarded at all. Turn it on where cleartext downloads matter more than
  /// that capacity.
  bool hashes_http = false;
  bool hashes_smb = true;
  bool hashes_smtp = true;
  /// Off because each takes longer than SHA-256 itself. Turn them on for indicators that have no SHA-256.
  bool computes_md5 = false;
  bool computes_sha1 = false;
};

/// Throws std::invalid_argument, naming the setting, if one is wrong.
FileSettings read_file_settings(SettingsReader& reader);

}  // namespace eagerpipe
