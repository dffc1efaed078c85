#pragma once

#include "bench/check/report.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {

/// By site index, whether the hypervisor withheld much CPU time from the site's tap machine, or the run has no record
/// of it.
std::vector<bool> find_starved_sites(const RunAnalysis& run);

/// Latency and refusals of the sites whose tap machine had little steal time, each beside the figure for all sites. No
/// cluster can repair the delays of a tap that gets no CPU time. Null if the run has no records of sites.
Report describe_healthy_sites(const RunAnalysis& run);

}  // namespace eagerpipe::bench
