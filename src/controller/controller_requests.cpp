// The Controller's answers to administrative requests.
#include <algorithm>

#include <spdlog/spdlog.h>

#include "access/credentials.h"
#include "controller/controller.h"
#include "controller/indicator_edits.h"
#include "controller/map_edits.h"
#include "controller/map_history.h"
#include "controller/partition_repair.h"
#include "controller/tenant_edits.h"

namespace eagerpipe {
namespace {

/// Below the timeout of AdminClient, so that the caller learns the cause.
constexpr Duration kReplyTimeout = 2500ms;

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

/// A model can have megabytes, so this searches the settings instead of parsing them. JSON escapes quotes within
/// values.
std::vector<std::string> list_pipeline_warnings(const PipelineSpec& pipeline) {
  std::vector<std::string> warnings;
  for (const StageSpec& stage : pipeline.stages) {
    const auto has_text = [&](std::string_view text) { return stage.settings_json.find(text) != std::string::npos; };
    if (stage.type == "classification" && (has_text(R"("model":)") || has_text(R"("rules":)")) &&
        (!has_text(R"("revision":)") || has_text(R"("revision":1)"))) {
      warnings.push_back(
          fmt::format("stage {} has settings of revision 1: rules replace the default rules, and a model ignores "
                      "best_iteration and dropout weights; run `pipeline apply` without `revision`",
                      stage.role));
    }
  }
  return warnings;
}

bool has_unconfirmed_node(const RoleView& view) {
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (view.nodes[id].role == view.role && view.nodes[id].is_running() && !view.observations[id].is_confirmed) {
      return true;
    }
  }
  return false;
}

/// A holder that is down stays listed only if its role has no replacement.
bool lacks_running_backup(const std::vector<NodeInfo>& nodes, const PartitionInfo& partition) {
  return partition.state == PartitionState::kActive && !nodes[partition.holders.back().shard.node].is_running();
}

}  // namespace

void Controller::handle_request(std::string_view name, const nlohmann::json& arguments, const PeerIdentity& caller,
                                ReplyHandler reply) {
  if (!is_leader()) {
    return reply(make_failure(ExitCode::kUnavailable, "this controller is not the leader"));
  }
  if (name != "status" && !name.starts_with("list_")) {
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
  if (name == "status" || name == "recover" || name == "apply_pipeline" || name == "set_indicators" ||
      name == "list_tenants") {
    require_administrator(caller);
  }
  if (name == "status") {
    return reply({.body = get_status()});
  }
  if (name == "recover") {
    // A recovery must work without holders. If the store loses it, the wait for nodes only starts again.
    queue_reply(force_recovery(), {}, reply);
    return store_draft();
  }
  require_established_map();
  if (name == "list_tenants") {
    return queue_reply(list_tenants(draft_, membership_), {}, reply);
  }
  if (name == "apply_pipeline") {
    return propose_pipeline(parse_next_pipeline(draft_.pipelines.back(), arguments), reply);
  }
  if (name == "set_indicators") {
    return propose_pipeline(change_indicator_set(draft_, arguments), reply);
  }
  const uint64_t previous_version = draft_.version;
  nlohmann::json body = edit_map(draft_, name, arguments, caller, loop_.get_wall_time_s());
  // An exporter's start edits nothing, and must not depend on the holders' ability to save newer maps.
  RequiredMap saved_map{.version = name == "create_consumer" ? body.at("id").get<uint64_t>() : 0};
  if (draft_.version > previous_version) {
    draft_.has_data = true;
    edit_version_ = draft_.version;
    saved_map = {edit_version_, term_ballot_};
  }
  saved_map.is_needed_by_sink = name == "create_consumer";
  queue_reply(std::move(body), saved_map, reply);
  store_draft();
}

void Controller::require_established_map() const {
  // One such node is within the failure budget.
  if (std::ranges::count_if(membership_.list_conflicting_nodes(draft_), [](const NodeInfo* node) {
        return node->role == kIngressRole || node->role == kSinkRole;
      }) > 1) {
    throw Error(ExitCode::kUnavailable, describe_map_conflict());
  }
  // Until the cluster is complete, the nodes that are absent may have an earlier map, which an edit would conflict
  // with.
  const bool is_complete = settings_.expected_node_count > 0 ? draft_.has_holders()
                                                             : draft_.ingress_partitions.front().epoch > 0 &&
                                                                   draft_.sink_partitions.front().epoch > 0;
  if (phase_ != Phase::kLeading || !is_complete) {
    throw Error(ExitCode::kUnavailable,
                "the leader waits for more nodes to connect: the map needs its ingress and sink nodes");
  }
}

void Controller::queue_reply(nlohmann::json body, RequiredMap saved_map, ReplyHandler reply) {
  pending_replies_.push_back(
      {edit_version_, saved_map, membership_.get_time() + kReplyTimeout, std::move(body), std::move(reply)});
  send_replies();
}

void Controller::propose_pipeline(PipelineSpec pipeline, const ReplyHandler& reply) {
  if (pipeline_request_) {
    throw Error(ExitCode::kUnavailable, "the stage nodes are validating another pipeline");
  }
  if (pipeline.version == draft_.pipelines.back().version) {
    return queue_reply({{"pipeline_version", pipeline.version}}, {edit_version_, term_ballot_}, reply);
  }
  pipeline_request_ = {{std::move(pipeline), loop_.generate_random(), membership_.get_time()}, reply};
}

void Controller::advance_pipeline_request() {
  try {
    if (!pipeline_request_ || !pipeline_request_->proposal.advance(draft_, membership_)) {
      return;
    }
    draft_.pipelines.push_back(pipeline_request_->proposal.take_pipeline());
    draft_.has_data = true;
    edit_version_ = ++draft_.version;
    queue_reply({{"pipeline_version", draft_.pipelines.back().version}}, {edit_version_, term_ballot_},
                std::move(pipeline_request_->reply));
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
    if (!can_force_restore(draft_, membership_)) {
      throw Error(ExitCode::kUnavailable,
                  "no ingress or sink node has shown its map, so that of etcd may be old; start the nodes that remain, "
                  "or else two new nodes of each role");
    }
    end_restore();
  } else if (!stored_map_->has_holders() || stored_map_->version < term_version_) {
    throw Error(ExitCode::kUnavailable, "the leader waits for more nodes to connect");
  }
  // The partitions of the nodes that this marks as down or restarted need a comparison of their copies first.
  bool is_complete = !membership_.update_nodes(draft_, true) && !was_recovering;
  if (!was_recovering) {
    for (LogRole& role : roles_) {
      const RoleView view = update_role_view(role);
      // A node that has failed unnoticed would become a restorer, and the loss could then not be withdrawn.
      if (has_unconfirmed_node(view)) {
        is_complete = false;
        continue;
      }
      for (const AcceptedLoss& loss : accept_partition_losses(view, draft_.*role.partitions)) {
        losses.push_back({{"role", role.name}, {"partition", loss.partition}, {"copies", loss.description}});
      }
    }
  }
  edit_version_ = ++draft_.version;
  return {{"is_map_restored", was_recovering},
          {"is_complete", is_complete},
          {"partition_count", losses.size()},
          {"partitions", losses}};
}

nlohmann::json Controller::get_status() const {
  nlohmann::json impaired_nodes = nlohmann::json::object();
  std::vector<std::string> avoided_nodes;
  size_t recovering_count = 0;
  size_t inactive_count = 0;
  size_t stalled_count = 0;
  for (const LogRole& role : roles_) {
    stalled_count += std::ranges::count_if((*stored_map_).*role.partitions, [this](const PartitionInfo& partition) {
      return lacks_running_backup(stored_map_->nodes, partition);
    });
    recovering_count += std::ranges::count_if((*stored_map_).*role.partitions, &PartitionInfo::is_loss_accepted);
    inactive_count += std::ranges::count_if((*stored_map_).*role.partitions, [](const PartitionInfo& partition) {
      return partition.state != PartitionState::kActive;
    });
    for (size_t id = 0; id < draft_.nodes.size(); ++id) {
      if (const std::string reason = role.health.describe_impairment(id); !reason.empty()) {
        impaired_nodes[draft_.nodes[id].name] = reason;
      } else if (role.health.is_avoided(id)) {
        avoided_nodes.push_back(draft_.nodes[id].name);
      }
    }
  }
  std::vector<uint32_t> pipeline_versions(stored_map_->pipelines.size());
  std::ranges::transform(stored_map_->pipelines, pipeline_versions.begin(), &PipelineSpec::version);
  return {{"map_version", stored_map_->version},
          {"pipeline_versions", pipeline_versions},
          {"problems", list_problems()},
          {"warnings", stored_map_->pipelines.empty() ? std::vector<std::string>()
                                                      : list_pipeline_warnings(stored_map_->pipelines.back())},
          {"connected_node_count", membership_.get_member_count()},
          {"has_data", stored_map_->has_data},
          {"is_recovering_map", phase_ != Phase::kLeading},
          {"upgrade_refusal", upgrade_refusal_},
          {"recovering_partition_count", recovering_count},
          {"inactive_partition_count", inactive_count},
          {"stalled_partition_count", stalled_count},
          {"impaired_nodes", impaired_nodes},
          {"avoided_nodes", avoided_nodes}};
}

std::string Controller::describe_map_conflict() const {
  std::vector<std::string_view> names;
  for (const NodeInfo* node : membership_.list_conflicting_nodes(draft_)) {
    names.push_back(node->name);
  }
  return names.empty() ? ""
                       : fmt::format(
                             "the data of {} belongs to another cluster map than the leader's, because a second "
                             "map was made while etcd was empty. To continue with that data, stop all other "
                             "nodes, and start etcd and the controllers with empty data directories. To continue "
                             "without it, stop the named nodes",
                             fmt::join(names, ", "));
}

std::vector<std::string> Controller::list_problems() const {
  std::vector<std::string> problems;
  if (std::string conflict = describe_map_conflict(); !conflict.empty()) {
    problems.push_back(std::move(conflict));
  }
  if (!upgrade_refusal_.empty()) {
    problems.push_back(upgrade_refusal_);
  } else if (phase_ == Phase::kRestoring) {
    problems.emplace_back("etcd has lost the map, and the leader waits for more ingress and sink nodes");
  } else if (phase_ == Phase::kQuerying) {
    problems.emplace_back("the leader waits for more ingress and sink nodes to confirm that etcd has the newest map");
  }
  for (const NodeInfo& node : draft_.nodes) {
    const Member* member = node.is_running() ? membership_.find_member(node) : nullptr;
    if (member != nullptr && !member->heartbeat.stage_error.empty()) {
      problems.push_back(fmt::format("node {} {}", node.name, member->heartbeat.stage_error));
    }
  }
  if (phase_ == Phase::kLeading) {
    std::ranges::move(membership_.list_problems(draft_), std::back_inserter(problems));
    std::ranges::move(link_faults_.list_problems(draft_), std::back_inserter(problems));
  }
  return problems;
}

void Controller::send_replies() {
  for (PendingReply& pending : std::exchange(pending_replies_, {})) {
    const auto [version, ballot, is_needed_by_sink] = pending.saved_map;
    if (pending.map_version > stored_map_->version) {
      // A write ends in on_stored or on_deposed, however long a large map takes.
      pending.deadline = membership_.get_time() + kReplyTimeout;
      pending_replies_.push_back(std::move(pending));
    } else if (version == 0 ||
               (has_write_quorum(*stored_map_, membership_, version, ballot) &&
                (!is_needed_by_sink || have_sink_primaries_applied(*stored_map_, membership_, version)))) {
      pending.reply({.body = std::move(pending.body)});
    } else if (membership_.get_time() >= pending.deadline) {
      pending.reply(
          make_failure(ExitCode::kUnavailable,
                       "too few ingress and sink nodes have saved the map; the request may have taken effect"));
    } else {
      pending_replies_.push_back(std::move(pending));
    }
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
