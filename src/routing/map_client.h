#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "routing/map_transfer.h"
#include "routing/map_view.h"
#include "routing/message_fragments.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Keeps a client's MapView current through Service::kMap. Any shard of any node serves it, so no controller is needed
/// (I12). When its source fails, it tries another, without end. Attempts overlap until one connects, so a silent node
/// costs a fraction of the link timeout. It keeps no link while another supplies the maps; see MapView::Event::kQuiet.
class MapClient : private LinkHandler {
 public:
  /// Called after each failed attempt or lost link, while the client continues. It must not destroy the client.
  /// `error.is_refused` means that the credential or protocol version was refused. It is also called once
  /// is_lineage_replaced is true.
  using ErrorHandler = std::function<void(const LinkError& error)>;

  /// Returns the shard for the next attempt. `has_answered` tells whether the previous one sent anything.
  using SourceSelector = std::function<Endpoint(bool has_answered)>;

  /// `client_count` clients search for the same map at once, and share the attempts that follow each other quickly.
  MapClient(EventLoop& loop, Transport& transport, MapView& view, SourceSelector select_source,
            ErrorHandler handle_error = {}, size_t client_count = 1);
  /// Tries `seeds`, which is not empty, and the ingress and sink nodes of the newest map in turn.
  MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
            ErrorHandler handle_error = {});
  ~MapClient() override;

  /// When any part of a message last arrived from a source.
  TimePoint get_input_time() const { return link_ == nullptr ? TimePoint() : link_->get_input_time(); }
  /// Whether a leader has confirmed another lineage with data. The view cannot follow it, so the owner needs a new one.
  bool is_lineage_replaced() const { return is_lineage_replaced_; }
  /// Whether the last confirmation was of another lineage without data, which the view's own may still replace.
  bool is_cluster_empty() const { return is_cluster_empty_; }

 private:
  class Attempt;

  Duration get_first_message_timeout() const;
  void check_lineage(const ConfirmedLineage& confirmed);
  void handle_request();
  /// Closes the link if another can supply the maps.
  void try_suspend();
  void start_attempt();
  /// Starts an attempt unless the source is making progress.
  void check_source();
  /// Makes `link` the source, and ends the other attempts.
  void follow_source(std::unique_ptr<Link> link);
  void on_message(MessageType type, ByteView body) override;
  void on_link_closed(const LinkError& error) override;
  void handle_failure(const LinkError& error);

  EventLoop& loop_;
  Transport& transport_;
  MapView& view_;
  SourceSelector select_source_;
  ErrorHandler handle_error_;
  const size_t max_short_wait_count_;
  std::list<Attempt> attempts_;
  /// The source. It stays until an attempt connects, because its network may only be congested.
  std::unique_ptr<Link> link_;
  TimePoint connect_time_;
  FragmentAssembler assembler_;
  /// The base of the source's next delta.
  std::shared_ptr<const ClusterMap> source_map_;
  size_t failure_count_ = 0;
  /// The sources that have connected since the last confirmation.
  size_t unconfirmed_source_count_ = 0;
  /// The long waits for a source that have ended since the last confirmation or request.
  size_t backoff_count_ = 0;
  bool is_suspended_ = false;
  bool is_update_requested_ = false;
  bool has_answered_ = false;
  bool is_cluster_empty_ = false;
  bool is_lineage_replaced_ = false;
  /// Starts the next attempt. That replaces the source, if it does not confirm in time that it follows a controller.
  Timer reconnect_timer_;
  Timer quiet_timer_;
  MapView::Subscription request_subscription_;
};

}  // namespace eagerpipe
