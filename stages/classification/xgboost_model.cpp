#include "stages/classification/xgboost_model.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "stages/events/portable_math.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Numbers are parsed straight to single precision, as XGBoost parses them.
using Json = nlohmann::basic_json<std::map, std::vector, std::string, bool, int64_t, uint64_t, float>;

constexpr size_t kMaxClassCount = 4096;
constexpr int kMaxJsonDepth = 32;

template <class... Arguments>
void require(bool condition, fmt::format_string<Arguments...> message, Arguments&&... arguments) {
  if (!condition) {
    throw std::invalid_argument("model: " + fmt::format(message, std::forward<Arguments>(arguments)...));
  }
}

/// XGBoost writes the threshold of a categorical split as NaN, which is not JSON.
Json parse_json(std::string_view text) {
  return Json::parse(absl::StrReplaceAll(absl::string_view(text.data(), text.size()), {{"[NaN", "[0"}, {",NaN", ",0"}}),
                     [](int depth, Json::parse_event_t, Json&) {
                       require(depth <= kMaxJsonDepth, "the JSON is nested deeper than {} levels", kMaxJsonDepth);
                       return true;
                     });
}

uint32_t to_index(const Json& json) {
  require(json.is_number_unsigned() && json.get<uint64_t>() <= INT32_MAX,
          "a tree has an index that is not an integer from 0 to {}", INT32_MAX);
  return json.get<uint32_t>();
}

/// XGBoost writes its parameters as strings.
size_t get_count_parameter(const Json& parameters, const char* name) {
  const auto count = parse_integer<uint32_t>(parameters.value(name, "1"));
  require(count.has_value(), "{} is not a count", name);
  return *count;
}

/// XGBClassifier before 2.0 saves its parameters, among them the value that it treats as missing.
void check_missing_value(const Json& attributes) {
  const std::string parameters = absl::StrReplaceAll(attributes.value("scikit_learn", "{}"), {{" NaN", " null"}});
  const Json missing = parse_json(parameters).value("missing", Json());
  require(missing.is_null(), "it treats {} as missing; train it with missing=numpy.nan", missing.dump());
}

/// A field that a later XGBoost adds to the ensemble or to a tree is likely to change the predictions.
void check_known_fields(const Json& ensemble) {
  const auto check_keys = [](const Json& object, std::initializer_list<std::string_view> known_keys) {
    for (const auto& item : object.items()) {
      require(std::ranges::count(known_keys, item.key()) > 0,
              "it has the unknown field \"{}\", which may change its predictions", item.key());
    }
  };
  check_keys(ensemble, {"cats", "gbtree_model_param", "iteration_indptr", "tree_info", "trees", "weight_drop"});
  for (const Json& tree : ensemble.at("trees")) {
    check_keys(tree,
               {"base_weights", "categories", "categories_nodes", "categories_segments", "categories_sizes",
                "default_left", "id", "leaf_child_counts", "leaf_weights", "left_children", "loss_changes", "parents",
                "right_children", "split_conditions", "split_indices", "split_type", "sum_hessian", "tree_param"});
  }
}

/// Returns an index into Node::children. Inlined, its test for NaN becomes a mispredicted branch at every split.
[[gnu::noinline]] size_t select_category_branch(std::span<const int32_t> categories, float value) {
  return std::isnan(value) ? 2 : std::ranges::binary_search(categories, value) ? 1 : 0;
}

}  // namespace

class XgboostModel::Loader {
 public:
  Loader(XgboostModel& model, SettingsRevision revision) : model_(model), revision_(revision) {}

  void load(const Json& learner) {
    const Json& booster = learner.at("gradient_booster");
    const auto booster_name = booster.at("name").get<std::string>();
    require(booster_name == "gbtree", "the booster is {}, expected gbtree", booster_name);
    const Json& parameters = learner.at("learner_model_param");
    load_base_margins(learner.at("objective").at("name").get<std::string>(), parameters);
    map_features(learner.value("feature_names", std::vector<std::string>()),
                 get_count_parameter(parameters, "num_feature"));

    const Json& ensemble = booster.at("model");
    require(ensemble.value(Json::json_pointer("/cats/enc"), Json::array()).empty(),
            "it re-encodes the categories of a data frame; train on the numeric values with feature_types");
    const Json& trees = ensemble.at("trees");
    std::vector<float> weights(trees.size(), 1);
    if (revision_ != SettingsRevision::kOriginal) {
      const Json attributes = learner.value("attributes", Json::object());
      check_missing_value(attributes);
      check_known_fields(ensemble);
      weights = load_tree_weights(ensemble, attributes);
    }
    for (size_t index = 0; index < weights.size(); ++index) {
      load_tree(trees.at(index), to_index(ensemble.at("tree_info").at(index)), weights[index]);
    }
  }

 private:
  /// Returns the weight of each tree that a prediction uses.
  std::vector<float> load_tree_weights(const Json& ensemble, const Json& attributes) const {
    const size_t tree_count = ensemble.at("trees").size();
    // Training with dropout scales the trees. An ensemble without it has no weights.
    auto weights = ensemble.value("weight_drop", std::vector<float>());
    require(weights.empty() || weights.size() == tree_count, "weight_drop has {} values for {} trees", weights.size(),
            tree_count);
    weights.resize(tree_count, 1);
    // After early stopping the file also has the later trees, which XGBClassifier does not use.
    if (attributes.contains("best_iteration")) {
      const size_t best_iteration = get_count_parameter(attributes, "best_iteration");
      const size_t best_tree_count = count_trees_through(best_iteration, ensemble);
      require(best_tree_count <= tree_count, "best_iteration is {}, but the model ends before it", best_iteration);
      weights.resize(best_tree_count);
    }
    return weights;
  }

  /// Returns SIZE_MAX if `iteration` is past the list of iterations.
  size_t count_trees_through(size_t iteration, const Json& ensemble) const {
    if (ensemble.contains("iteration_indptr")) {
      const Json& offsets = ensemble.at("iteration_indptr");
      return iteration + 1 < offsets.size() ? to_index(offsets.at(iteration + 1)) : SIZE_MAX;
    }
    // Before XGBoost 2.0, each iteration has the same number of trees.
    return (iteration + 1) * model_.base_margins_.size() *
           get_count_parameter(ensemble.at("gbtree_model_param"), "num_parallel_tree");
  }

  void load_base_margins(const std::string& objective, const Json& parameters) {
    const bool is_binary = objective == "binary:logistic" || objective == "reg:logistic";
    require(is_binary || objective == "multi:softprob" || objective == "multi:softmax",
            "the objective is {}, expected binary:logistic, reg:logistic, multi:softprob or multi:softmax", objective);
    require(get_count_parameter(parameters, "num_target") == 1, "it has several targets, expected one");
    const size_t output_count = is_binary ? 1 : get_count_parameter(parameters, "num_class");
    require(is_binary || (output_count >= 2 && output_count <= kMaxClassCount), "num_class is {}, expected 2 to {}",
            output_count, kMaxClassCount);

    // One number, or since XGBoost 3.1 an array with one for each output.
    const Json base_score = parse_json(parameters.at("base_score").get<std::string>());
    std::vector<float>& margins = model_.base_margins_;
    margins = base_score.is_array() ? base_score.get<std::vector<float>>() : std::vector{base_score.get<float>()};
    require(margins.size() == 1 || margins.size() == output_count, "base_score has {} values", margins.size());
    margins.resize(output_count, float{margins[0]});
    if (is_binary) {
      const float inverse_odds = 1 / margins[0] - 1;
      require(inverse_odds > 0 && std::isfinite(inverse_odds), "base_score is {}, expected a probability", margins[0]);
      margins[0] = static_cast<float>(-compute_log(inverse_odds));
    }
  }

  void map_features(const std::vector<std::string>& names, size_t feature_count) {
    require(!names.empty() || feature_count == kFeatureNames.size(),
            "it has {} features without names, but version {} of the feature vector has {}", feature_count,
            kFeatureVersion, kFeatureNames.size());
    for (const std::string& name : names) {
      const auto* const position = std::ranges::find(kFeatureNames, name);
      require(position != kFeatureNames.end(), "version {} of the feature vector has no feature \"{}\"",
              kFeatureVersion, name);
      feature_indexes_.push_back(position - kFeatureNames.begin());
    }
    for (uint32_t index = 0; names.empty() && index < feature_count; ++index) {
      feature_indexes_.push_back(index);
    }
  }

  void load_tree(const Json& json, uint32_t output_index, float weight) {
    require(output_index < model_.base_margins_.size(), "a tree belongs to class {}, which does not exist",
            output_index);
    require(get_count_parameter(json.at("tree_param"), "size_leaf_vector") <= 1, "a tree has vector leaves");
    const Json& left_children = json.at("left_children");
    Tree tree{.root = static_cast<uint32_t>(model_.nodes_.size()), .output_index = output_index};
    const auto category_sets = load_category_sets(json);

    // Breadth first, which leaves out pruned nodes. The elements are a node's index in `json` and its depth.
    std::vector<std::pair<size_t, uint32_t>> queue{{0, 0}};
    for (size_t position = 0; position < queue.size(); ++position) {
      require(queue.size() <= left_children.size(), "the nodes of a tree do not form a tree");
      const auto [index, depth] = queue[position];
      tree.depth = depth;
      Node node{.value = json.at("split_conditions").at(index).get<float>()};
      node.children.fill(tree.root + position);
      if (left_children.at(index) != -1) {
        const Json& default_left = json.at("default_left").at(index);
        const auto left = static_cast<uint32_t>(tree.root + queue.size());
        node.children = {left, left + 1, default_left == 1 || default_left == true ? left : left + 1};
        const auto column = to_index(json.at("split_indices").at(index));
        require(column < feature_indexes_.size(), "a tree splits on feature {}, which does not exist", column);
        node.feature_index = feature_indexes_[column];
        node.category_set = category_sets.contains(index) ? category_sets.at(index) : 0;
        queue.emplace_back(to_index(left_children.at(index)), depth + 1);
        queue.emplace_back(to_index(json.at("right_children").at(index)), depth + 1);
      } else {
        node.value *= weight;
      }
      model_.nodes_.push_back(node);
    }
    model_.trees_.push_back(tree);
  }

  /// Returns Node::category_set for the index of each categorical node.
  std::map<size_t, uint32_t> load_category_sets(const Json& tree) {
    std::map<size_t, uint32_t> sets;
    const Json nodes = tree.value("categories_nodes", Json::array());
    for (size_t index = 0; index < nodes.size(); ++index) {
      const size_t start = to_index(tree.at("categories_segments").at(index));
      const auto size = to_index(tree.at("categories_sizes").at(index));
      std::vector<int32_t>& categories = model_.category_sets_.emplace_back();
      for (size_t offset = 0; offset < size; ++offset) {
        categories.push_back(to_index(tree.at("categories").at(start + offset)));
      }
      std::ranges::sort(categories);
      sets[to_index(nodes.at(index))] = model_.category_sets_.size();
    }
    return sets;
  }

  XgboostModel& model_;
  SettingsRevision revision_;
  /// The Feature of each of the model's columns.
  std::vector<uint32_t> feature_indexes_;
};

XgboostModel::XgboostModel(std::string_view json_text, SettingsRevision revision) {
  try {
    Loader(*this, revision).load(parse_json(json_text).at("learner"));
  } catch (const Json::exception& error) {
    require(false, "not a model that XGBoost's save_model wrote to a .json file: {}", error.what());
  }
}

inline uint32_t XgboostModel::select_child(const Node& node, const FeatureVector& features) const {
  const float value = features[node.feature_index];
  if (node.category_set != 0) [[unlikely]] {
    return node.children[select_category_branch(category_sets_[node.category_set - 1], value)];
  }
  return node.children[(value >= node.value ? 1 : 0) + (std::isnan(value) ? 2 : 0)];
}

void XgboostModel::add_trees(std::span<const Tree> trees, const FeatureVector& features) {
  std::array<uint32_t, kInterleavedTreeCount> positions{};
  std::ranges::transform(trees, positions.begin(), &Tree::root);
  for (uint32_t depth = std::ranges::max(trees, {}, &Tree::depth).depth; depth > 0; --depth) {
    for (uint32_t& position : positions) {
      position = select_child(nodes_[position], features);
    }
  }
  for (size_t index = 0; index < trees.size(); ++index) {
    margins_[trees[index].output_index] += nodes_[positions[index]].value;
  }
}

Prediction XgboostModel::predict(const FeatureVector& features) {
  margins_ = base_margins_;
  for (size_t start = 0; start < trees_.size(); start += kInterleavedTreeCount) {
    add_trees(std::span(trees_).subspan(start, std::min(kInterleavedTreeCount, trees_.size() - start)), features);
  }
  if (margins_.size() == 1) {
    const auto probability = static_cast<float>(1 / (1 + compute_exp(-margins_[0])));
    return {probability > 0.5F ? 1U : 0U, probability};
  }
  const auto best = std::ranges::max_element(margins_);
  double sum = 0;
  for (const float margin : margins_) {
    sum += compute_exp(margin - *best);
  }
  return {static_cast<uint32_t>(best - margins_.begin()), static_cast<float>(1 / sum)};
}

}  // namespace eagerpipe
