#include "bench/check/plots.h"

#include <array>
#include <cmath>
#include <fstream>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace eagerpipe::bench {
namespace {

constexpr double kLeft = 120;
constexpr double kTop = 36;
constexpr double kWidth = 560;
constexpr double kHeight = 260;
/// The Okabe-Ito palette, which stays distinct with color blindness.
constexpr std::array kColors = {"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"};

/// From 0 to a round number.
struct Axis {
  explicit Axis(double max_value) {
    const double decade = std::pow(10, std::floor(std::log10(std::max(max_value, 1e-3) / 5)));
    step = decade * (max_value > 25 * decade ? 5 : max_value > 10 * decade ? 2 : 1);
    step_count = std::max(1.0, std::ceil(max_value / step));
  }

  double get_fraction(double value) const { return value / (step * step_count); }

  double step;
  int step_count;
};

class Chart {
 public:
  Chart(const std::string& title, std::string_view x_label, double max_x) : x_axis_(max_x) {
    add_text(kLeft, 20, "start", title);
    add_text(kLeft + kWidth / 2, kTop + kHeight + 36, "middle", x_label);
    for (int step = 0; step <= x_axis_.step_count; ++step) {
      add_vertical_line(step * x_axis_.step, "#dddddd");
      add_text(get_x(step * x_axis_.step), kTop + kHeight + 16, "middle", fmt::format("{:g}", step * x_axis_.step));
    }
  }

  double get_x(double value) const { return kLeft + kWidth * x_axis_.get_fraction(value); }

  void add_text(double x, double y, std::string_view anchor, std::string_view text,
                std::string_view color = "#000000") {
    body_ += fmt::format(R"(<text x="{:.0f}" y="{:.0f}" text-anchor="{}" fill="{}">{}</text>)", x, y, anchor, color,
                         absl::StrReplaceAll({text.data(), text.size()}, {{"&", "&amp;"}, {"<", "&lt;"}}));
  }

  void add_path(std::string_view path, std::string_view color, double width = 1) {
    body_ += fmt::format(R"(<path d="{}" fill="none" stroke="{}" stroke-width="{}"/>)", path, color, width) + '\n';
  }

  void add_vertical_line(double value, std::string_view color) {
    add_path(fmt::format("M{:.1f} {}v{}", get_x(value), kTop, kHeight), color);
  }

  void write(const std::filesystem::path& path) const {
    std::ofstream file(path);
    file << fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {} {}" font-family="sans-serif" )"
                        R"(font-size="12"><rect width="100%" height="100%" fill="white"/>{}</svg>)",
                        kLeft + kWidth + 160, kTop + kHeight + 46, body_)
         << '\n';
    if (!file.flush()) {
      throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
    }
  }

 private:
  Axis x_axis_;
  std::string body_;
};

/// Lines with equal labels share a color.
using Lines = std::vector<std::pair<std::string, Report>>;

/// A line has a gap where its value is null. Red vertical lines mark the faults.
void write_time_plot(const Report& report, const std::string& title, const Lines& lines, double unit,
                     const std::filesystem::path& path) {
  double max_value = 0;
  for (const auto& [label, values] : lines) {
    for (const Report& value : values) {
      max_value = std::max(max_value, value.is_null() ? 0 : value.get<double>() / unit);
    }
  }
  Chart chart(fmt::format("{}: {} {}", report.at("name").get<std::string>(), title,
                          fmt::join(report.at("settings").get<std::vector<std::string>>(), " ")),
              "seconds", report.at("series").at("offered_mbit_s").size());
  const Axis y_axis(max_value);
  const auto get_y = [&](double value) { return kTop + kHeight * (1 - y_axis.get_fraction(value)); };
  for (int step = 0; step <= y_axis.step_count; ++step) {
    chart.add_path(fmt::format("M{} {:.1f}h{}", kLeft, get_y(step * y_axis.step), kWidth), "#dddddd");
    chart.add_text(kLeft - 6, get_y(step * y_axis.step) + 4, "end", fmt::format("{:g}", step * y_axis.step));
  }
  for (const Report& fault : report.at("faults")) {
    chart.add_vertical_line(fault.at("at_s"), "#ff0000");
  }
  std::map<std::string, const char*> colors;
  for (const auto& [label, values] : lines) {
    std::string points;
    for (size_t second = 0; second < values.size(); ++second) {
      if (!values[second].is_null()) {
        points += fmt::format("{}{:.0f} {:.0f}", second == 0 || values[second - 1].is_null() ? 'M' : 'L',
                              chart.get_x(second + 0.5), get_y(values[second].get<double>() / unit));
      }
    }
    if (points.empty()) {
      continue;
    }
    const auto [color, is_new] = colors.try_emplace(label, kColors[colors.size() % kColors.size()]);
    if (is_new) {
      chart.add_text(kLeft + kWidth + 10, kTop + 16 * colors.size(), "start", label, color->second);
    }
    chart.add_path(points, color->second, lines.size() > kColors.size() ? 0.5 : 1.5);
  }
  chart.write(path);
}

void write_timeline(const Report& timeline, const std::filesystem::path& path) {
  Chart chart(fmt::format("Compute on chunk {} of {} ({} bytes)", timeline.at("sequence").dump(),
                          timeline.at("stream_name").get<std::string>(), timeline.at("bytes").dump()),
              "ms since the chunk was due; vertical lines: acknowledgment (gray) and result (black)",
              timeline.at("delivered_ms"));
  size_t row = 0;
  const double row_height = kHeight / timeline.at("compute_ms").size();
  for (const auto& stage : timeline.at("compute_ms").items()) {
    const double y = kTop + row_height * (row + 0.5);
    std::string bars;
    for (const Report& interval : stage.value()) {
      bars += fmt::format("M{:.2f} {:.0f}H{:.2f}", chart.get_x(interval.at(0)), y, chart.get_x(interval.at(1)));
    }
    chart.add_text(kLeft - 6, y + 4, "end", stage.key());
    chart.add_path(bars, kColors[row++ % kColors.size()], row_height / 2);
  }
  chart.add_vertical_line(timeline.at("accepted_ms"), "#777777");
  chart.add_vertical_line(timeline.at("delivered_ms"), "#000000");
  chart.write(path);
}

}  // namespace

void write_plots(const Report& report, const std::filesystem::path& directory) {
  const Report& series = report.at("series");
  Lines latencies;
  for (const auto& group : series.at("groups").items()) {
    latencies.emplace_back(group.key() + " p99", group.value().at("p99_latency_ms"));
    latencies.emplace_back(group.key() + " p50", group.value().at("p50_latency_ms"));
  }
  Lines ports;
  Lines buffers;
  Lines memory;
  for (const Report& node : series.at("nodes")) {
    buffers.emplace_back(node.at("role"), node.at("buffer_used_bytes"));
    memory.emplace_back(node.at("role"), node.at("peak_memory_bytes"));
    for (const Report& port : node.value("ports", Report::array())) {
      for (const Report& direction : port) {
        ports.emplace_back(node.at("role"), direction);
      }
    }
  }
  std::filesystem::create_directories(directory);
  write_time_plot(report, "latency in ms by due time", latencies, 1, directory / "latency.svg");
  write_time_plot(report, "Mb/s",
                  {{"offered", series.at("offered_mbit_s")}, {"delivered", series.at("delivered_mbit_s")}}, 1,
                  directory / "throughput.svg");
  write_time_plot(report, "utilization of each port and direction in %", ports, 0.01, directory / "ports.svg");
  write_time_plot(report, "transfer buffers of each node in MiB", buffers, 1 << 20, directory / "buffers.svg");
  write_time_plot(report, "peak resident set and socket queues in MiB", memory, 1 << 20, directory / "memory.svg");
  if (!report.at("chunk_timeline").is_null()) {
    write_timeline(report.at("chunk_timeline"), directory / "timeline.svg");
  }
}

}  // namespace eagerpipe::bench
