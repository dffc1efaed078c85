// The messages between a node and a child process, on the socket that is the child's standard input. Both are the same
// executable. A message is a 64-bit size and that many bytes.
//
// The node sends a SandboxSetup, and then a CallRequest per call. The child sends an empty CallResult before it runs
// any stage code, one for the creation of the stage, and one per call.
#pragma once

#include <array>
#include <csignal>

#include "sandbox/sandbox.h"

namespace eagerpipe {

/// The subcommand of this executable that calls serve_sandbox.
inline constexpr const char* kSandboxCommand = "stage-sandbox";

/// The signals with which faulty code ends its own process.
inline constexpr std::array kCrashSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};

inline constexpr size_t kSandboxHeaderBytes = sizeof(uint64_t);

template <class Message>
void append_sandbox_message(Bytes& bytes, const Message& message) {
  const size_t start = bytes.size();
  ByteWriter{bytes}(uint64_t{0}, message);
  const uint64_t size = bytes.size() - start - kSandboxHeaderBytes;
  std::memcpy(&bytes[start], &size, sizeof size);
}

/// The child's side. It ends the process when the node closes the socket.
[[noreturn]] void serve_sandbox(const StageCreator& create_stage);

}  // namespace eagerpipe
