# Detections vanished silently

**Found by** a model that reviewed the journal and the manual.

**Symptom.** `event = "http"` with `app_proto = "dns"` was accepted. An undeclared plugin after `decode` got no payload.
A model trained with another `missing` value or with category codes predicts wrongly.

**Cause.** Rule checks examined one attribute at a time, and `decode` forwarded payload only on request.

**Fix.** A rule is tested against every combination of IP protocol, `app_proto` and event type that `decode` can give.
That is revision 3, because a node that refused a stored version would stop its streams. New pipeline versions forward
payload to any plugin after `decode` that does not declare `kNone`.

**No fix for models.** The file lacks the information, as two experiments with XGBoost 2.1.4 show (500 rows, `binary:logistic`):

| First training | Second training | Saved JSON | Right prediction |
| --- | --- | --- | --- |
| A fifth of the values are NaN | They are 1e9, with `missing=1e9` | Byte-identical | For a row of 1e9: 0.02 and 0.97 |
| A data frame with the categories 0, 1, 2 | The same rows with 53, 80, 443 | Byte-identical | The same split means port 1, and port 80 |

A loader is a function of the file, so it is wrong for one model of each pair. Refusing or marking the second would refuse or mark the
first, which is every ordinary model. Where a file does have the information, in `XGBClassifier` before 2.0 and the categories of 3.1, the model is refused.

**Cost.** An undeclared plugin after `decode` receives all payload.

**Tests.** `Alerts.AreRefusedIfNoEventOfTheirTypesHasTheProtocol`,
`test_admin_api_gives_a_pipeline_the_defaults_of_a_file`.
