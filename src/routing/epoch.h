// The controller numbers the changes of a partition's holders with epochs, and the holders number their primaries with
// terms. Both share one range: the terms of an epoch are the epoch itself and the values up to the next one. So a log
// stores only the term, and a higher term is always a later primary. See docs/replication.md.
#pragma once

#include <cstdint>

namespace eagerpipe {

inline constexpr uint32_t kTermsPerEpoch = 1024;

/// The first epoch above `term`. An epoch of a release before 0.4.0 is no multiple of kTermsPerEpoch.
constexpr uint32_t get_next_epoch(uint32_t term) {
  return (term / kTermsPerEpoch + 1) * kTermsPerEpoch;
}

constexpr bool is_term_of_epoch(uint32_t term, uint32_t epoch) {
  return epoch <= term && term < get_next_epoch(epoch);
}

}  // namespace eagerpipe
