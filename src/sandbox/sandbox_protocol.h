// The calls between a node and its stage sandbox, over a blocking socket. Both are the same executable.
#pragma once

#include <cstdint>
#include <string>

#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

struct SandboxRequest {
  enum class Call : uint8_t { kCreate, kDestroy, kBeginChunk, kProcess, kFinishChunk, kWriteSnapshot };

  Call call = Call::kCreate;
  uint64_t processor_id = 0;
  ChunkInfo chunk;
  /// The input, or the snapshot.
  Bytes bytes;
  StreamInfo stream;
  uint32_t pipeline_version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(call, processor_id, chunk, bytes, stream, pipeline_version);
  }
};

struct SandboxResponse {
  /// What the stage threw, if not empty.
  std::string error;
  uint64_t return_value = 0;
  /// The output, or the snapshot.
  Bytes bytes;
  int64_t cost_ns = 0;
  bool uses_cpu = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(error, return_value, bytes, cost_ns, uses_cpu);
  }
};

/// These return false if the peer has closed the socket.
bool write_sandbox_message(int socket, ByteView message);
bool read_sandbox_message(int socket, Bytes& message);

}  // namespace eagerpipe
