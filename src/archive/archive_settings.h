#pragma once

#include "base/settings.h"

namespace eagerpipe {

struct ArchiveSettings {
  /// Disk space of the node's archive, in addition to its log, divided equally among its shards. It is 0 by default, so
  /// that nobody keeps customers' packets unawares. Set it on every ingress node for `eagerpipe packets`; see
  /// journal/packet-archive.md.
  uint64_t limit_bytes = 0;
  /// 0 keeps packets for as long as they fit.
  Duration retention{};

  bool is_enabled() const { return limit_bytes > 0; }

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("packets.limit_bytes", limit_bytes, 0, 1ULL << 50);
    visitor.visit("packets.retention_s", retention);
  }
};

}  // namespace eagerpipe
