#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

namespace eagerpipe::bench {

/// What the runner needs to know during a run. The metrics come from the history instead.
struct LoadProgress {
  struct Class {
    uint64_t due_count = 0;
    uint64_t refused_count = 0;
    uint64_t accepted_count = 0;
    /// Results that were the next of their stream.
    uint64_t delivered_count = 0;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(due_count, refused_count, accepted_count, delivered_count);
    }
  };

  /// Indexed like Scenario::classes.
  std::vector<Class> classes;
  /// Streams that will send again or await a reply.
  uint64_t unsettled_stream_count = 0;
  double last_due_s = 0;

  /// The counts of all classes.
  Class compute_total() const {
    Class total;
    for (const Class& counts : classes) {
      add_counts(total, counts);
    }
    return total;
  }

  void merge(const LoadProgress& other) {
    classes.resize(std::max(classes.size(), other.classes.size()));
    for (size_t index = 0; index < other.classes.size(); ++index) {
      add_counts(classes[index], other.classes[index]);
    }
    unsettled_stream_count += other.unsettled_stream_count;
    last_due_s = std::max(last_due_s, other.last_due_s);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(classes, unsettled_stream_count, last_due_s);
  }

 private:
  static void add_counts(Class& sum, const Class& counts) {
    sum.due_count += counts.due_count;
    sum.refused_count += counts.refused_count;
    sum.accepted_count += counts.accepted_count;
    sum.delivered_count += counts.delivered_count;
  }
};

/// The number of results of each stream, in memory that the consumer shares with the tap processes that it forks later.
class DeliveryCounters {
 public:
  explicit DeliveryCounters(size_t stream_count);
  DeliveryCounters(const DeliveryCounters&) = delete;
  DeliveryCounters& operator=(const DeliveryCounters&) = delete;
  ~DeliveryCounters();

  std::atomic_ref<uint32_t> operator[](size_t stream_index) const { return std::atomic_ref(counts_[stream_index]); }

 private:
  size_t byte_count_;
  uint32_t* counts_;
};

}  // namespace eagerpipe::bench
