#include <array>

#include <fmt/format.h>

#include "base/table.h"
#include "bench/check/report.h"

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

std::string format_faults(const Report& faults) {
  std::vector<TableRow> rows = {{"fault", "at_s", "unaffected streams", "full replication after s", "targets"}};
  for (const Report& fault : faults) {
    rows.push_back({fault["action"], format_number(fault["applied_s"]), format_number(fault["unaffected_stream_count"]),
                    format_number(fault["time_to_full_replication_s"]),
                    fmt::format("{}", fmt::join(fault["target_nodes"].get<TableRow>(), " "))});
  }
  return format_section(std::move(rows));
}

std::string format_criteria(const Report& criteria) {
  std::vector<TableRow> rows = {{"criterion", "group", "interval_s", "min", "max", "value", "result"}};
  for (const Report& criterion : criteria) {
    const char* missing_value = criterion["has_samples"].get<bool>() ? "infinite" : "no samples";
    rows.push_back({criterion["metric"], criterion.value("group", "-"),
                    format_number(criterion.value("interval_s", Report())),
                    format_number(criterion.value("min", Report())), format_number(criterion.value("max", Report())),
                    criterion["value"].is_null() ? missing_value : format_number(criterion["value"]),
                    criterion["passed"].get<bool>() ? "ok" : "FAILED"});
  }
  return format_section(std::move(rows));
}

}  // namespace

std::string format_report(const Report& report) {
  std::string text = format_metrics(report["metrics"]) + format_faults(report["faults"]) +
                     format_members("cores", report["cores"]) + format_members("generator", report["generator"]) +
                     format_members("traffic", report["traffic"]);
  for (const auto& error : report["stream_errors"].items()) {
    text += fmt::format("stream {}: {}\n", escape_for_terminal(error.key()),
                        escape_for_terminal(error.value().get<std::string>()));
  }
  text += '\n' + format_criteria(report["criteria"]);
  for (const Report& reason : report["invalid_reasons"]) {
    text += fmt::format("invalid: {}\n", escape_for_terminal(reason.get<std::string>()));
  }
  return text + fmt::format("{}: {} at {} Mb/s on {}\n", escape_for_terminal(report["name"].get<std::string>()),
                            std::array{"PASSED", "FAILED", "INVALID"}[get_exit_status(report)],
                            format_number(report["offered_mbit_s"]), report["storage"].get<std::string>());
}

}  // namespace eagerpipe::bench
