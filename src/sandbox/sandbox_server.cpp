#include <cerrno>
#include <fstream>

#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

/// Ends the process if the node has closed the socket.
template <class View, class Transfer>
void transfer_all(View bytes, Transfer transfer) {
  while (!bytes.empty()) {
    const ssize_t size = transfer(bytes);
    if (size > 0) {
      bytes = bytes.subspan(size);
    } else if (size == 0 || errno != EINTR) {
      std::_Exit(EXIT_SUCCESS);
    }
  }
}

void send_result(const CallResult& result) {
  Bytes message;
  append_sandbox_message(message, result);
  transfer_all(ByteView(message),
               [](ByteView bytes) { return send(STDIN_FILENO, bytes.data(), bytes.size(), MSG_NOSIGNAL); });
}

Bytes receive_bytes(size_t size) {
  Bytes message(size);
  transfer_all(MutableByteView(message),
               [](MutableByteView bytes) { return recv(STDIN_FILENO, bytes.data(), bytes.size(), MSG_WAITALL); });
  return message;
}

template <class Message>
Message receive_message() {
  return decode<Message>(receive_bytes(decode<uint64_t>(receive_bytes(kSandboxHeaderBytes))));
}

}  // namespace

void serve_sandbox(const StageCreator& create_stage) {
  // A stage that hangs never sees the socket close.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A stage that exhausts the machine's memory here must not cost the node.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  CallExecutor executor(receive_message<SandboxSetup>());
  send_result({});
  const CallResult creation = executor.create_stage(create_stage);
  send_result(creation);
  while (creation.status == CallStatus::kReturned) {
    send_result(executor.execute(receive_message<CallRequest>()));
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace eagerpipe
