#pragma once

#include <cstdint>

namespace eagerpipe {

/// Selects the meaning of a classification stage's rules and model. A stored pipeline version must give the same
/// results when a chunk is replayed, so a change of meaning is a new revision, which only new versions get.
enum class SettingsRevision : uint8_t {
  /// The default if `revision` is absent. Rules replace the default rules, and are not checked for whether they
  /// can match. Operands are literal, a trailing dot counts, and a missing value fails every condition. A model uses
  /// all
  /// trees, unweighted.
  kOriginal = 1,
  /// It means the same as kCurrent, but accepts a rule whose protocols exclude each other or its event types.
  kUncheckedProtocols = 2,
  /// It means the same too, but accepts a text operand with a line end or a defanged name.
  kUncheckedIndicators = 3,
  kCurrent = 4,
};

}  // namespace eagerpipe
