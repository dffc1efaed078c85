#include "stages/classification/xgboost_model.h"

#include <filesystem>
#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/files.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

const std::filesystem::path kModelDirectory = EAGERPIPE_SOURCE_DIRECTORY "/tests/classification/models";

FeatureVector make_features(const nlohmann::json& columns, const nlohmann::json& row) {
  FeatureVector features;
  features.fill(NAN);
  for (size_t index = 0; index < columns.size(); ++index) {
    const auto feature = std::ranges::find(kFeatureNames, columns[index].get<std::string>()) - kFeatureNames.begin();
    features.at(feature) = row[index].is_null() ? NAN : row[index].get<float>();
  }
  return features;
}

TEST(XgboostModel, PredictsWhatXgboostPredicts) {
  size_t row_count = 0;
  for (std::filesystem::path path : std::filesystem::directory_iterator(kModelDirectory)) {
    if (path.extension() != ".json") {
      continue;
    }
    XgboostModel model(read_file(path), SettingsRevision::kCurrent);
    const auto fixture = nlohmann::json::parse(read_file(path.replace_extension(".predictions")));
    for (size_t index = 0; index < fixture.at("rows").size(); ++index, ++row_count) {
      const Prediction actual = model.predict(make_features(fixture.at("columns"), fixture.at("rows")[index]));
      const nlohmann::json& expected = fixture.at("predictions")[index];
      const auto best = std::max_element(expected.begin(), expected.end());
      EXPECT_NEAR(actual.score, best->get<double>(), 1e-6) << path << " row " << index;
      EXPECT_EQ(actual.class_index, expected.is_array() ? best - expected.begin() : expected > 0.5)
          << path << " row " << index;
    }
  }
  EXPECT_GE(row_count, 80U);
}

// Training with `missing = 1e9`, and that value instead of each NaN, writes the same file.
TEST(KnownIssue, ModelTrainedWithAnotherMissingValueTreatsItAsMissing) {
  XgboostModel model(read_file(kModelDirectory / "binary_xgboost2.json"), SettingsRevision::kCurrent);
  const auto predict_score = [&](float value) {
    FeatureVector features;
    features.fill(value);
    return model.predict(features).score;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(predict_score(1e9F), predict_score(NAN)), "predict_score");
}

TEST(XgboostModel, OfTheOriginalRevisionUsesEveryTreeWithoutAWeight) {
  auto json = nlohmann::json::parse(read_file(kModelDirectory / "binary_xgboost3.json"));
  const auto predict = [&](SettingsRevision revision) { return XgboostModel(json.dump(), revision).predict({}).score; };
  const float unweighted_score = predict(SettingsRevision::kCurrent);
  json["learner"]["attributes"] = {{"best_iteration", "2"}, {"scikit_learn", R"({"missing": NaN})"}};
  json["learner"]["gradient_booster"]["model"]["weight_drop"] = std::vector(10, 0.5);
  EXPECT_EQ(predict(SettingsRevision::kOriginal), unweighted_score);
  EXPECT_NE(predict(SettingsRevision::kCurrent), unweighted_score);
}

TEST(XgboostModel, LabelsFlowsAndFeedsAlertRules) {
  RecordScript script;
  script.end_flow(script.start_flow(make_identity(kTcp, 80)));
  AnalysisSettings settings{
      .classification = {
          {"model", read_file(kModelDirectory / "multiclass_xgboost2.json")},
          {"model_labels", {"class_a", "class_b", "class_c"}},
          {"rules",
           "[[alert]]\nsignature_id = 1\nsignature = 'a'\nwhen = { label.prefix = 'class_', score.min = 0.33 }"}}};
  const Events events = AnalysisPipeline(settings).run(script);
  nlohmann::json expected = collect_values(events, "alert", "/alert/matched").at(0);
  expected["rule_label"] = "unknown";
  EXPECT_EQ(collect_values(events, "flow", "/classification").at(0), expected);

  settings.classification["model_labels"].erase(0);
  EXPECT_THROW(AnalysisPipeline{settings}, std::invalid_argument);
}

TEST(XgboostModel, NamesWhatItDoesNotSupport) {
  const auto valid = nlohmann::json::parse(read_file(kModelDirectory / "binary_xgboost2.json"));
  for (const auto& [path, value, message] : std::vector<std::tuple<std::string, nlohmann::json, std::string>>{
           {"/objective/name", "rank:ndcg", "the objective is rank:ndcg"},
           {"/gradient_booster/name", "gblinear", "the booster is gblinear"},
           {"/learner_model_param/num_feature", "7", "7 features without names"},
           {"/feature_names", nlohmann::json::array({"color"}), "no feature \"color\""},
           {"/gradient_booster/model/trees/0/left_children/0", 0, "do not form a tree"},
           {"/gradient_booster/model/trees/0/split_indices/0", 500, "feature 500"},
           {"/gradient_booster/model/trees/0/right_children/0", 1e38, "not an integer"},
           {"/gradient_booster/model/weight_drop", {0.5, 1}, "weight_drop has 2 values for 10 trees"},
           {"/attributes/best_iteration", "10", "best_iteration is 10, but the model ends before it"},
           {"/attributes/scikit_learn", R"({"gamma": NaN, "missing": -1})", "it treats -1 as missing"},
           {"/gradient_booster/model/tree_scales", 1, "unknown field \"tree_scales\""},
           {"/gradient_booster/model/trees/3/leaf_slopes", 1, "unknown field \"leaf_slopes\""},
           {"", nullptr, "not a model that XGBoost's save_model wrote"}}) {
    nlohmann::json model = valid;
    model[nlohmann::json::json_pointer("/learner" + path)] = value;
    EXPECT_THAT([&] { XgboostModel(model.dump(), SettingsRevision::kCurrent); },
                ::testing::ThrowsMessage<std::invalid_argument>(::testing::HasSubstr(message)));
  }
}

}  // namespace
}  // namespace eagerpipe
