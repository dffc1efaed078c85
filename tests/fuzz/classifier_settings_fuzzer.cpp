// Any text as an XGBoost model, if it starts with a brace, or else as an indicator list and as rules: it is
// refused, or it can be evaluated.
#include <cmath>

#include "stages/classification/indicator_list.h"
#include "stages/classification/rule_set.h"
#include "stages/classification/xgboost_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  const std::string_view text = to_text({data, size});
  FeatureVector features{6, 50000, NAN, -1, 2, 1e10};
  try {
    if (text.starts_with('{')) {
      XgboostModel model(text, SettingsRevision::kCurrent);
      if (model.predict(features).class_index >= model.get_class_count()) {
        std::abort();
      }
      return 0;
    }
    const auto set = std::make_shared<IndicatorSet>(compile_indicator_list(text, [](const std::string&) {}));
    set->contains_text(text, true);
    const TenantIndicators indicators{{"a", {set}}};
    const RuleSet rules(std::string(text), SettingsRevision::kCurrent, {});
    const FlowIdentity identity;
    const RuleInput input{.identity = identity, .features = &features, .indicators = &indicators};
    rules.find_label(input);
    for (const AlertRule& rule : rules.get_alert_rules(EventType::kFlow)) {
      matches_all(rule.conditions, input);
    }
  } catch (const std::invalid_argument&) {
    return 0;
  }
  return 0;
}
