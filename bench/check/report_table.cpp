#include <array>

#include <fmt/format.h>

#include "base/table.h"
#include "bench/check/report.h"
#include "tracing/tail_analysis.h"

namespace eagerpipe::bench {
namespace {

std::string format_number(const Report& value) {
  if (!value.is_number_float()) {
    return value.is_null() ? "-" : value.dump();
  }
  return fmt::format(fmt::runtime(std::abs(value.get<double>()) < 1000 ? "{:.4g}" : "{:.0f}"), value.get<double>());
}

/// Empty if `rows` has only its header.
std::string format_section(std::vector<TableRow> rows) {
  return rows.size() > 1 ? format_table(std::move(rows)) + '\n' : "";
}

std::string format_members(std::string_view title, const Report& object) {
  std::vector<std::string> members;
  for (const auto& member : object.items()) {
    members.push_back(member.key() + " " + format_number(member.value()));
  }
  return members.empty() ? "" : fmt::format("{}: {}\n", title, fmt::join(members, ", "));
}

std::string format_metrics(const Report& metrics) {
  std::vector<TableRow> rows = {{"metric", "all"}};
  std::vector<const Report*> columns = {&metrics};
  for (const auto& group : metrics["groups"].items()) {
    if (!group.value()["lost_chunk_count"].is_null() && group.key() != "not_promoted") {
      rows[0].push_back(group.key());
      columns.push_back(&group.value());
    }
  }
  for (const auto& metric : metrics["groups"].front().items()) {
    TableRow row = {metric.key()};
    for (const Report* column : columns) {
      row.push_back(format_number((*column)[metric.key()]));
    }
    if (std::ranges::count(row, "-") < std::ssize(columns)) {
      rows.push_back(std::move(row));
    }
  }
  return format_section(std::move(rows));
}

std::string format_machines(const Report& report) {
  std::map<std::string, std::vector<Report>> columns;
  for (const Report& machine : report["machines"]) {
    for (const char* key : {"tcp_mbit_s", "synced_write_mb_s"}) {
      columns[key].push_back(machine[key]);
    }
  }
  for (const Report& cores : report["steal_cores"]) {
    columns["steal_cores"].push_back(cores);
  }
  std::vector<TableRow> rows = {{"machines", "min", "median", "max"}};
  for (auto& [name, values] : columns) {
    std::sort(values.begin(), values.end());
    if (values.back() != 0) {
      rows.push_back({name, format_number(values.front()), format_number(values[values.size() / 2]),
                      format_number(values.back())});
    }
  }
  return format_section(std::move(rows));
}

/// On one machine the table would repeat the metrics.
std::string format_healthy_sites(const Report& report) {
  const Report& sites = report["healthy_sites"];
  if (sites.is_null() || report["remote_host_count"] == 0) {
    return "";
  }
  std::vector<TableRow> rows = {
      {"class", "metric", fmt::format("all {} sites", sites["total_count"].dump()),
       fmt::format("{} with steal under {} cores", sites["count"].dump(), sites["max_steal_cores"].dump())}};
  for (const auto& stream_class : sites["classes"].items()) {
    for (const auto& metric : stream_class.value().items()) {
      rows.push_back({escape_for_terminal(stream_class.key()), metric.key(), format_number(metric.value()["all"]),
                      format_number(metric.value()["healthy"])});
    }
  }
  return format_section(std::move(rows));
}

std::string format_faults(const Report& faults) {
  std::vector<TableRow> rows = {{"fault", "at_s", "unaffected streams", "full replication after s", "targets"}};
  for (const Report& fault : faults) {
    rows.push_back({fault["action"], format_number(fault["applied_s"]), format_number(fault["unaffected_stream_count"]),
                    format_number(fault["time_to_full_replication_s"]),
                    fmt::format("{}", fmt::join(fault["target_nodes"].get<TableRow>(), " "))});
  }
  return format_section(std::move(rows));
}

std::string format_value(const Report& criterion) {
  const char* missing_value = criterion["has_samples"].get<bool>() ? "infinite" : "no samples";
  return criterion["value"].is_null() ? missing_value : format_number(criterion["value"]);
}

std::string format_criteria(const Report& criteria) {
  std::vector<TableRow> rows = {{"criterion", "group", "interval_s", "min", "max", "value", "result"}};
  for (const Report& criterion : criteria) {
    rows.push_back({criterion["metric"], criterion.value("group", "-"),
                    format_number(criterion.value("interval_s", Report())),
                    format_number(criterion.value("min", Report())), format_number(criterion.value("max", Report())),
                    format_value(criterion), criterion["passed"].get<bool>() ? "ok" : "FAILED"});
  }
  return format_section(std::move(rows));
}

std::string summarize_criterion(const Report& criterion) {
  std::string text = criterion["metric"];
  if (criterion.contains("group")) {
    text += ":" + criterion["group"].get<std::string>();
  }
  if (criterion.contains("interval_s")) {
    text += criterion["interval_s"].dump();
  }
  const char* limit = criterion.contains("max") ? "max" : "min";
  return fmt::format("{} {} ({} {}{})", text, format_value(criterion), limit, format_number(criterion[limit]),
                     criterion["passed"].get<bool>() ? "" : ", FAILED");
}

}  // namespace

std::string summarize_report(const Report& report) {
  std::vector<std::string> parts = report["invalid_reasons"];
  for (const Report& reason : report["failure_reasons"]) {
    parts.push_back(reason.get<std::string>() + " (FAILED)");
  }
  for (const bool has_passed : {false, true}) {
    for (const Report& criterion : report["criteria"]) {
      if (criterion["passed"] == has_passed && (!has_passed || criterion["value"] != 0)) {
        parts.push_back(summarize_criterion(criterion));
      }
    }
  }
  return escape_for_terminal(fmt::format("{}", fmt::join(parts, "; ")));
}

std::string format_report(const Report& report) {
  std::string text = format_metrics(report["metrics"]) + format_faults(report["faults"]) + format_machines(report) +
                     format_healthy_sites(report) + format_members("cores", report["cores"]) +
                     format_members("generator", report["generator"]) + format_members("traffic", report["traffic"]);
  for (const auto& error : report["stream_errors"].items()) {
    text += fmt::format("stream {}: {}\n", escape_for_terminal(error.key()),
                        escape_for_terminal(error.value().get<std::string>()));
  }
  text += '\n';
  for (const auto& tail : report["tails"].items()) {
    text += format_tail(escape_for_terminal(tail.key()), tail.value());
  }
  text += format_criteria(report["criteria"]);
  for (const Report& reason : report["failure_reasons"]) {
    text += fmt::format("failed: {}\n", reason.get<std::string>());
  }
  for (const Report& reason : report["invalid_reasons"]) {
    text += fmt::format("invalid: {}\n", escape_for_terminal(reason.get<std::string>()));
  }
  return text + fmt::format("{}: {} at {} Mb/s on {}\n", escape_for_terminal(report["name"].get<std::string>()),
                            std::array{"PASSED", "FAILED", "INVALID"}[get_exit_status(report)],
                            format_number(report["offered_mbit_s"]), report["storage"].get<std::string>());
}

}  // namespace eagerpipe::bench
