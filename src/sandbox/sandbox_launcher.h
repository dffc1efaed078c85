#pragma once

#include <list>
#include <memory>

#include "runtime/epoll_loop.h"
#include "sandbox/sandbox.h"

namespace eagerpipe {

/// Makes sandboxes that each have a child process of their own, so that one stream cannot fail another's call. Nothing
/// but its destructor waits for a child. It outlives its sandboxes, and is used on the thread of `loop`.
class SandboxLauncher {
 public:
  explicit SandboxLauncher(EpollLoop& loop);
  ~SandboxLauncher();

  SandboxFactory get_factory();

 private:
  class ChildSandbox;
  struct Child;

  EpollLoop& loop_;
  /// A child stays here from its start until it has no sandbox and has ended.
  std::list<Child> children_;
};

}  // namespace eagerpipe
