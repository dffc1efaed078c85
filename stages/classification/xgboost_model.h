#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "eagerpipe/features.h"
#include "stages/classification/settings_revision.h"

namespace eagerpipe {

struct Prediction {
  uint32_t class_index = 0;
  /// For a binary model the probability of class 1, as XGBoost predicts it; otherwise that of class_index.
  float score = 0;
};

/// A gradient-boosted tree classifier in XGBoost's JSON format. It adds the trees in order in single precision, as
/// XGBoost does, so the result is the same on every processor.
class XgboostModel {
 public:
  /// Throws std::invalid_argument, naming the cause, if `json_text` is not a supported model of the feature vector.
  XgboostModel(std::string_view json_text, SettingsRevision revision);

  size_t get_class_count() const { return std::max<size_t>(base_margins_.size(), 2); }

  Prediction predict(const FeatureVector& features);

 private:
  class Loader;

  /// A leaf is its own left and right child, so that a tree is walked for a fixed number of steps without branches.
  struct Node {
    /// The threshold, or a leaf's weight.
    float value = 0;
    /// Indexes into nodes_: for a smaller value, for an equal or greater one, and for a missing one.
    std::array<uint32_t, 3> children{};
    uint32_t feature_index = 0;
    /// For a categorical split, the index in category_sets_ plus 1; otherwise 0.
    uint32_t category_set = 0;
  };

  struct Tree {
    uint32_t root = 0;
    uint32_t depth = 0;
    uint32_t output_index = 0;
  };

  /// Walking this many trees in step hides the latency of each one's dependent loads.
  static constexpr size_t kInterleavedTreeCount = 8;

  uint32_t select_child(const Node& node, const FeatureVector& features) const;
  void add_trees(std::span<const Tree> trees, const FeatureVector& features);

  std::vector<Node> nodes_;
  std::vector<Tree> trees_;
  /// Sorted categories that go to the right child.
  std::vector<std::vector<int32_t>> category_sets_;
  /// One for a binary model, otherwise one for each class.
  std::vector<float> base_margins_;
  std::vector<float> margins_;
};

}  // namespace eagerpipe
