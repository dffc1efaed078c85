#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "eagerpipe/serialization.h"
#include "protocol/tap_messages.h"

namespace eagerpipe {

/// The lowest unused generation of each name whose tombstones have expired in one partition. It has a bounded size, so
/// names can share a floor, which is then the highest of theirs. This is stored data.
class GenerationFloors {
 public:
  uint32_t get_floor(uint32_t tenant_hash, uint32_t name_hash) const {
    uint32_t generation = 0;
    for (const Floor& floor : floors_) {
      if (floor.includes_name(tenant_hash, name_hash)) {
        generation = std::max(generation, floor.generation);
      }
    }
    return generation;
  }

  void raise_floor(uint32_t tenant_hash, uint32_t name_hash, uint32_t generation) {
    if (generation > get_floor(tenant_hash, name_hash)) {
      const Floor raised{tenant_hash, name_hash, generation};
      std::erase_if(floors_, [&](const Floor& floor) {
        return floor.generation <= generation && raised.includes_name(floor.tenant_hash, floor.name_hash);
      });
      floors_.push_back(raised);
    }
  }

  /// Widens the lowest floors, first from a name to its tenant, so that a high generation stays with its tenant.
  void limit_size(size_t max_count) {
    while (floors_.size() > max_count) {
      const Floor lowest = std::ranges::min(floors_, {}, [](const Floor& floor) {
        return std::tuple(floor.tenant_hash == kAny && floor.name_hash == kAny, floor.name_hash == kAny,
                          floor.generation);
      });
      raise_floor(lowest.name_hash == kAny ? kAny : lowest.tenant_hash, kAny, lowest.generation);
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(floors_);
  }

 private:
  static constexpr uint32_t kAny = 0;

  /// No floor includes another whose generation is as low.
  struct Floor {
    uint32_t tenant_hash = kAny;
    uint32_t name_hash = kAny;
    uint32_t generation = 0;

    bool includes_name(uint32_t other_tenant_hash, uint32_t other_name_hash) const {
      return (tenant_hash == kAny || tenant_hash == other_tenant_hash) &&
             (name_hash == kAny || name_hash == other_name_hash);
    }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(tenant_hash, name_hash, generation);
    }
  };

  std::vector<Floor> floors_;
};

}  // namespace eagerpipe
