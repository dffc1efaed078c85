#pragma once

#include "bench/hosts/message_socket.h"
#include "bench/hosts/node_host.h"

namespace eagerpipe::bench {

/// Answers the HostRequests of one run until the runner closes `socket`. A reply is an error message, which is empty on
/// success, and then the request's Reply.
void serve_run(MessageSocket& socket, const HostOptions& options, const DeliveryCounters& deliveries);

/// Serves the runs of a remote runner, one after another. Ends with Interruption, or Error if it cannot listen.
[[noreturn]] void serve_runners(const Address& address, const HostOptions& options);

}  // namespace eagerpipe::bench
