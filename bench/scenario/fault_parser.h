#pragma once

#include "bench/scenario/object_reader.h"
#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// Appends one element of `faults` to `scenario`, whose nodes, taps and classes are parsed.
void parse_fault(ObjectReader& reader, Scenario& scenario);

}  // namespace eagerpipe::bench
