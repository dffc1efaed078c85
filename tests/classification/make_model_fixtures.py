#!/usr/bin/env python3
"""Train small models on random data, and store them in models/ with XGBoost's own predictions.

Run it with each XGBoost version that the tests should cover. It needs the packages xgboost and numpy.
"""

import json
import re
from pathlib import Path

import numpy as np
import xgboost

DIRECTORY = Path(__file__).parent
TRAINING_ROW_COUNT = 2000
TEST_ROW_COUNT = 40
COLUMNS = ["server_port", "app_protocol", "duration_ms", "payload_size_0", "upload_permille"]


def read_feature_names() -> list[str]:
    header = (DIRECTORY / "../../include/eagerpipe/features.h").read_text()
    return re.findall(r'"(\w+)"', header)


def write_fixture(name: str, parameters: dict[str, object], is_named: bool, stops_early: bool = False) -> None:
    """A named model has only COLUMNS, with a categorical app_protocol. The other kind has every feature."""
    random = np.random.default_rng(1)
    values = random.integers(0, 30, (TRAINING_ROW_COUNT, len(COLUMNS))) * np.array([1, 1, 10**7, -1, 1])
    noise = random.integers(0, 8, TRAINING_ROW_COUNT) == 0
    classes = (values[:, 0] > 20) * 1 + (values[:, 1] % 3 == 0) + (values[:, 2] > 10**8) * (values[:, 3] < -9) + noise
    rows = np.where(random.random(values.shape) < 0.2, np.nan, values).astype(np.float32)
    labels = classes % parameters.get("num_class", 2)
    if is_named:
        types = ["c" if column == "app_protocol" else "q" for column in COLUMNS]
        data = xgboost.DMatrix(rows, labels, feature_names=COLUMNS, feature_types=types, enable_categorical=True)
    else:
        names = read_feature_names()
        all_features = np.full((TRAINING_ROW_COUNT, len(names)), np.nan, np.float32)
        all_features[:, [names.index(column) for column in COLUMNS]] = rows
        data = xgboost.DMatrix(all_features, labels)
    parameters = {"max_depth": 3, "nthread": 1, "eta": 0.7, **parameters}
    if stops_early:
        # The loss on shuffled labels rises from the first iteration on.
        validation_data = data.slice(np.arange(TRAINING_ROW_COUNT, dtype=np.int32))
        validation_data.set_label(random.permutation(labels))
        evaluations = [(validation_data, "validation")]
        booster = xgboost.train(parameters, data, 10, evals=evaluations, early_stopping_rounds=2, verbose_eval=False)
        assert booster.best_iteration + 1 < booster.num_boosted_rounds()
    else:
        booster = xgboost.train(parameters, data, 10 if not is_named else 3)
    # XGBClassifier.predict selects these iterations.
    iteration_range = (0, booster.best_iteration + 1 if stops_early else 0)

    stem = f"{name}_xgboost{xgboost.__version__.split('.')[0]}"
    booster.save_model(DIRECTORY / "models" / f"{stem}.json")
    predictions = {
        "xgboost_version": xgboost.__version__,
        "columns": COLUMNS,
        "rows": [[None if np.isnan(value) else int(value) for value in row] for row in rows[:TEST_ROW_COUNT]],
        "predictions": booster.predict(data, iteration_range=iteration_range)[:TEST_ROW_COUNT].tolist(),
    }
    (DIRECTORY / "models" / f"{stem}.predictions").write_text(json.dumps(predictions, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    # The exact method with gamma leaves pruned nodes in the file.
    write_fixture(
        "binary", {"objective": "binary:logistic", "tree_method": "exact", "gamma": 3, "base_score": 0.3}, False
    )
    write_fixture("multiclass", {"objective": "multi:softprob", "tree_method": "hist", "num_class": 3}, True)
    forest = {"objective": "multi:softprob", "num_class": 3, "num_parallel_tree": 2, "max_depth": 1}
    write_fixture("early_stopping", forest, False, stops_early=True)
    if tuple(map(int, xgboost.__version__.split(".")[:2])) >= (3, 3):
        write_fixture("dropout", {"objective": "binary:logistic", "rate_drop": 0.5, "max_depth": 2}, False)
