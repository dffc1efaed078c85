// The Controller's answers to administrative requests.
#include <algorithm>

#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "controller/controller.h"
#include "controller/map_edits.h"
#include "controller/map_history.h"
#include "controller/partition_repair.h"

namespace eagerpipe {
namespace {

AdminReply make_failure(ExitCode status, std::string_view message) {
  return {status, {{"error", message}}};
}

/// JSON escapes the caller's text, and a pipeline's settings are too long for a log.
std::string format_log_value(const nlohmann::json& value) {
  constexpr size_t kMaxLength = 500;
  return value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace).substr(0, kMaxLength);
}

std::string describe_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller) {
  return fmt::format("{} credential {}{} requested {} {}", get_name(caller.kind), caller.credential_id,
                     caller.tenant.empty() ? "" : " of tenant " + caller.tenant, name, format_log_value(arguments));
}

}  // namespace

void Controller::handle_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller,
                                ReplyHandler reply) {
  if (!is_leader()) {
    return reply(make_failure(ExitCode::kUnavailable, "this controller is not the leader"));
  }
  if (name != "status" && name != "list_consumers") {
    const std::string request = describe_request(name, arguments, caller);
    spdlog::info("{}", request);
    reply = [reply, request](AdminReply result) {
      if (result.status != ExitCode::kSuccess) {
        spdlog::warn("{}, which failed: {}", request, format_log_value(result.body.at("error")));
      }
      reply(std::move(result));
    };
  }
  try {
    execute_request(name, arguments, caller, reply);
  } catch (const Error& error) {
    reply(make_failure(error.get_exit_code(), error.what()));
  } catch (const nlohmann::json::exception& error) {
    reply(make_failure(ExitCode::kBadInput, error.what()));
  }
}

void Controller::execute_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller,
                                 const ReplyHandler& reply) {
  if (name == "status" || name == "recover" || name == "apply_pipeline") {
    require_administrator(caller);
  }
  if (name == "status") {
    return reply({.body = get_status()});
  }
  if (name != "recover" && (phase_ != Phase::kLeading || draft_.version == 0)) {
    throw Error(ExitCode::kUnavailable, "the leader waits for more nodes to connect");
  }
  if (name == "apply_pipeline") {
    return propose_pipeline(arguments, reply);
  }
  const uint64_t previous_version = draft_.version;
  nlohmann::json body = name == "recover" ? force_recovery() : edit_map(draft_, name, arguments, caller);
  edit_version_ = draft_.version > previous_version ? draft_.version : edit_version_;
  queue_reply(std::move(body), reply);
  store_draft();
}

void Controller::queue_reply(nlohmann::json body, ReplyHandler reply) {
  pending_replies_.push_back({edit_version_, std::move(body), std::move(reply)});
  send_replies();
}

void Controller::propose_pipeline(const nlohmann::json& arguments, const ReplyHandler& reply) {
  PipelineSpec pipeline = parse_next_pipeline(draft_.pipelines.back(), arguments);
  if (pipeline_request_) {
    throw Error(ExitCode::kUnavailable, "the stage nodes are validating another pipeline");
  }
  if (pipeline.version == draft_.pipelines.back().version) {
    return queue_reply({{"pipeline_version", pipeline.version}}, reply);
  }
  pipeline_request_ = {{std::move(pipeline), loop_.generate_random(), membership_.get_time()}, reply};
}

void Controller::advance_pipeline_request() {
  try {
    if (!pipeline_request_ || !pipeline_request_->proposal.advance(draft_, membership_)) {
      return;
    }
    draft_.pipelines.push_back(pipeline_request_->proposal.take_pipeline());
    edit_version_ = ++draft_.version;
    queue_reply({{"pipeline_version", draft_.pipelines.back().version}}, std::move(pipeline_request_->reply));
  } catch (const Error& error) {
    pipeline_request_->reply(make_failure(error.get_exit_code(), error.what()));
  }
  pipeline_request_.reset();
}

nlohmann::json Controller::force_recovery() {
  nlohmann::json losses = nlohmann::json::array();
  const bool was_recovering = phase_ != Phase::kLeading;
  if (was_recovering) {
    // Every election has such a wait, so the operator may not have meant this one.
    if (membership_.get_time() - query_time_ < Membership::kSettlingTime) {
      throw Error(ExitCode::kUnavailable, "the leader waits for more nodes to connect");
    }
    end_restore();
  } else if (draft_.version > 0) {
    for (LogRole& role : roles_) {
      for (const AcceptedLoss& loss : accept_partition_losses(update_role_view(role), draft_.*role.partitions)) {
        losses.push_back({{"role", role.name}, {"partition", loss.partition}, {"copies", loss.description}});
      }
    }
    ++draft_.version;
  }
  return {{"is_map_restored", was_recovering}, {"partition_count", losses.size()}, {"partitions", losses}};
}

nlohmann::json Controller::get_status() const {
  nlohmann::json impaired_nodes = nlohmann::json::object();
  nlohmann::json shard_weights = nlohmann::json::object();
  nlohmann::json slow_pairs = nlohmann::json::array();
  size_t recovering_count = 0;
  for (const LogRole& role : roles_) {
    recovering_count += std::ranges::count_if((*stored_map_).*role.partitions, &PartitionInfo::is_loss_accepted);
    for (size_t id = 0; id < draft_.nodes.size(); ++id) {
      if (const std::string reason = role.health.describe_impairment(id); !reason.empty()) {
        impaired_nodes[draft_.nodes[id].name] = reason;
      } else if (const auto weights = role.health.get_weights(id); !weights.empty()) {
        shard_weights[draft_.nodes[id].name] = weights;
      }
    }
    for (const auto& [pair, state] : role.health.get_slow_pairs()) {
      slow_pairs.push_back(
          nlohmann::json::array({draft_.nodes.at(pair.first).name, draft_.nodes.at(pair.second).name}));
    }
  }
  std::vector<uint32_t> pipeline_versions(stored_map_->pipelines.size());
  std::ranges::transform(stored_map_->pipelines, pipeline_versions.begin(), &PipelineSpec::version);
  return {{"map_version", stored_map_->version},
          {"pipeline_versions", pipeline_versions},
          {"problems", list_problems()},
          {"connected_node_count", membership_.get_member_count()},
          {"is_recovering_map", phase_ != Phase::kLeading},
          {"recovering_partition_count", recovering_count},
          {"impaired_nodes", impaired_nodes},
          {"shard_weights", shard_weights},
          {"slow_pairs", slow_pairs}};
}

std::vector<std::string> Controller::list_problems() const {
  std::vector<std::string> problems;
  if (phase_ == Phase::kRestoring) {
    problems.emplace_back("etcd has lost the map, and the leader waits for more ingress and sink nodes");
  } else if (phase_ == Phase::kQuerying) {
    problems.emplace_back("the leader waits for more ingress and sink nodes to confirm that etcd has the newest map");
  }
  for (const NodeInfo& node : draft_.nodes) {
    const Membership::Member* member = node.is_running() ? membership_.find_member(node) : nullptr;
    if (member != nullptr && !member->heartbeat.stage_error.empty()) {
      problems.push_back(fmt::format("node {} {}", node.name, member->heartbeat.stage_error));
    }
  }
  return problems;
}

void Controller::send_replies() {
  while (!pending_replies_.empty() && pending_replies_.front().map_version <= stored_map_->version &&
         has_write_quorum(*stored_map_, membership_, pending_replies_.front().map_version)) {
    pending_replies_.front().reply({.body = std::move(pending_replies_.front().body)});
    pending_replies_.pop_front();
  }
}

void Controller::fail_replies() {
  if (const auto request = std::exchange(pipeline_request_, std::nullopt)) {
    request->reply(make_failure(ExitCode::kUnavailable, "the leader changed before the pipeline was validated"));
  }
  for (const PendingReply& pending : std::exchange(pending_replies_, {})) {
    pending.reply(make_failure(ExitCode::kUnavailable, "the leader changed; the request may have taken effect"));
  }
}

}  // namespace eagerpipe
