#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "routing/map_view.h"
#include "routing/message_fragments.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Keeps a client's MapView current through Service::kMap. Any shard of any node serves it, so no controller is needed
/// (I12). When its source fails, it tries another, without end. Attempts overlap until one connects, so a silent node
/// costs a fraction of the link timeout.
class MapClient : private LinkHandler {
 public:
  /// Called after each failed attempt or lost link, while the client continues. It must not destroy the client.
  /// `error.is_refused` means that the credential or protocol version was refused.
  using ErrorHandler = std::function<void(const LinkError& error)>;

  /// Returns the shard for the next attempt. `has_answered` tells whether the previous one sent anything.
  using SourceSelector = std::function<Endpoint(bool has_answered)>;

  MapClient(EventLoop& loop, Transport& transport, MapView& view, SourceSelector select_source,
            ErrorHandler handle_error = {});
  /// Tries `seeds`, which is not empty, and the ingress and sink nodes of the newest map in turn.
  MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
            ErrorHandler handle_error = {});
  ~MapClient() override;

 private:
  class Attempt;

  void start_attempt();
  /// Makes `link` the source, and ends the other attempts.
  void follow_source(std::unique_ptr<Link> link);
  void on_message(MessageType type, ByteView body) override;
  void on_link_closed(const LinkError& error) override;

  Transport& transport_;
  MapView& view_;
  SourceSelector select_source_;
  ErrorHandler handle_error_;
  std::list<Attempt> attempts_;
  /// Null while there are attempts.
  std::unique_ptr<Link> link_;
  FragmentAssembler assembler_;
  size_t failure_count_ = 0;
  bool has_answered_ = false;
  /// Starts the next attempt. That replaces the source, if it does not confirm in time that it follows a controller.
  Timer reconnect_timer_;
};

}  // namespace eagerpipe
