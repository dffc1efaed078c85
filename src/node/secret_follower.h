#pragma once

#include "node/node.h"

namespace eagerpipe {

/// Gives a running node the secrets that `secret rotate` adds to its cluster file.
class SecretFollower {
 public:
  /// `config` is that of the node's next incarnation, and gets the secrets too.
  SecretFollower(NodeConfig& config, Node& node) : config_(config), node_(node) {}

  /// Reads the file, and may block. Throws Error (kBadConfiguration) if the map has retired all of the node's secrets:
  /// no peer accepts it then, and as a controller it must not lead.
  void check();

 private:
  void read_new_secrets();

  NodeConfig& config_;
  Node& node_;
  std::string last_error_;
};

}  // namespace eagerpipe
