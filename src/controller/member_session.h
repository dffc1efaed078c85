#pragma once

#include <spdlog/spdlog.h>

#include "controller/membership.h"
#include "routing/message_fragments.h"

namespace eagerpipe {

/// One node's link. After the link closes, it tries one connection to the node, to tell an exit from a lost link.
class MemberSession : public LinkHandler {
 public:
  MemberSession(Membership& owner, std::unique_ptr<Link> link) : owner_(owner), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  bool is_connected() const { return member_ != nullptr && !is_checking_exit_; }
  /// Empty without a link.
  MapIdentity get_map_identity() const { return is_connected() ? member_->map_identity : MapIdentity{}; }

  void send_update() {
    if (get_map_identity().version > 0) {
      send_map();
    }
  }

  bool is_first_map_in_flight() const { return get_map_identity().version > 0 && member_->heartbeat.map_version == 0; }

  /// Returns whether it sent one.
  bool send_first_map() { return get_map_identity().version == 0 && send_map(); }

  void request_discard() {
    if (!std::exchange(is_discard_requested_, true)) {
      link_->send_message(kDiscardMapType, {});
    }
  }

  void announce_stop() {
    if (is_connected()) {
      link_->send_message(kControllerIsStoppingType, {});
    }
  }

  void request_map() {
    if (!std::exchange(is_map_requested_, true)) {
      link_->send_message(kRequestMapType, {});
    }
  }

  void query_map_version() {
    if (is_connected()) {
      ++unanswered_query_count_;
      link_->send_message(kQueryMapVersionType, {});
    }
  }

  void request_validation(uint64_t id, ByteView request) {
    if (is_connected() && validation_id_ != id) {
      validation_id_ = id;
      send_fragments(*link_, ValidateStage::kType, request);
    }
  }

  void destroy() {
    if (member_ != nullptr) {
      member_->session = nullptr;
    }
    owner_.sessions_.remove_if([this](const MemberSession& session) { return &session == this; });
  }

 private:
  bool send_map() {
    const MapIdentity& published = owner_.maps_.published_identity_;
    if (!is_connected() || !owner_.maps_.is_publishing() || !member_->map_identity.can_advance_to(published)) {
      return false;
    }
    owner_.maps_.sender_.send_update(*link_, member_->map_identity.version);
    record_map(published);
    return true;
  }

  /// A report may precede the arrival of a map that was sent.
  void record_map(const MapIdentity& identity) {
    MapIdentity& known = member_->map_identity;
    const bool has_data = identity.has_data || (known.has_data && identity.lineage == known.lineage);
    if (identity.version >= known.version || (identity.version > 0 && identity.lineage != known.lineage)) {
      known = identity;
    }
    known.has_data |= has_data;
  }

  void on_message(MessageType type, ByteView body) override {
    if (is_checking_exit_ || is_replaced_) {
      return;
    }
    if (member_ == nullptr) {
      type == NodeHello::kType ? handle_hello(decode<NodeHello>(body)) : LinkHandler::on_message(type, body);
    } else if (type == MapVersionAnswer::kType) {
      handle_map_version(decode<MapVersionAnswer>(body).identity);
    } else if (type == MapSaved::kType) {
      member_->saved_map = decode<MapSaved>(body).identity;
      owner_.on_map_saved_();
    } else if (type == StageValidationResult::kType) {
      if (auto result = decode<StageValidationResult>(body); result.id == validation_id_) {
        member_->validation = std::move(result);
      }
    } else if (type != Heartbeat::kType && type != kMapUpdateType && type != OpenStreams::kType) {
      LinkHandler::on_message(type, body);
    } else if (const auto whole_body = assembler_.add_fragment(body); whole_body && type == Heartbeat::kType) {
      handle_heartbeat(decode<Heartbeat>(*whole_body));
    } else if (whole_body && type == OpenStreams::kType) {
      member_->open_streams = decode<OpenStreams>(*whole_body);
    } else if (whole_body) {
      owner_.maps_.fetched_map_ = apply_map_update({}, *whole_body);
      is_map_requested_ = false;
    }
  }

  void handle_hello(const NodeHello& hello) {
    if (owner_.is_replaced(hello)) {
      spdlog::warn("an earlier process of node {} still runs", hello.node.name);
      is_replaced_ = true;
      return link_->send_message(kProcessIsReplacedType, {});
    }
    member_ = &owner_.admit(hello);
    member_->session = this;
    member_->map_identity = hello.map_identity;
    if (owner_.maps_.is_publishing()) {
      query_map_version();
    }
    send_update();
  }

  void handle_map_version(const MapIdentity& identity) {
    record_map(identity);
    if (--unanswered_query_count_ == 0) {
      owner_.maps_.queried_maps_[member_->node.name] = identity;
    }
  }

  void handle_heartbeat(Heartbeat heartbeat) {
    if (heartbeat.map_identity) {
      record_map(*heartbeat.map_identity);
    }
    const bool confirms_first_map = is_first_map_in_flight() && heartbeat.map_version > 0;
    member_->heartbeat = std::move(heartbeat);
    owner_.detector_.record_heartbeat(*member_);
    const TenantShares shares = owner_.quota_allocator_.allocate_shares(
        member_->node.incarnation, member_->heartbeat.tenant_reports, owner_.loop_.get_time());
    if (owner_.maps_.is_publishing()) {
      link_->send_message(kLeaderIsAliveType, encode(member_->heartbeat.time_ns));
    }
    if (owner_.maps_.is_publishing() && !shares.shards.empty()) {
      send_fragments(*link_, TenantShares::kType, encode(shares));
    }
    if (confirms_first_map) {
      owner_.maps_.send_first_maps();
    }
  }

  void on_connected() override {
    if (is_checking_exit_) {
      destroy();
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {
    if (is_connected()) {
      is_checking_exit_ = true;
      link_ = owner_.transport_.connect(member_->node.shards.front(), Service::kMap, *this);
      return;
    }
    // After silence a failed connection proves nothing: this controller may be the one that is cut off.
    if (is_checking_exit_ && owner_.detector_.get_silence(member_->node) < FailureDetector::kSuspicionTimeout) {
      member_->has_exited = true;
    }
    destroy();
  }

  Membership& owner_;
  std::unique_ptr<Link> link_;
  Member* member_ = nullptr;
  FragmentAssembler assembler_;
  uint64_t validation_id_ = 0;
  size_t unanswered_query_count_ = 0;
  bool is_map_requested_ = false;
  bool is_discard_requested_ = false;
  bool is_replaced_ = false;
  bool is_checking_exit_ = false;
};

}  // namespace eagerpipe
