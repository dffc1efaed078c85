# Detections vanished silently

**Found by** a model that reviewed the journal and the manual.

**Symptom.** `event = "http"` with `app_proto = "dns"` was accepted. An undeclared plugin after `decode` got no payload.
A model trained with another `missing` value or with category codes predicts wrongly.

**Cause.** Rule checks examined one attribute at a time, and `decode` forwarded payload only on request.

**Fix.** A rule is tested against every combination of IP protocol, `app_proto` and event type that `decode` can give.
That is revision 3, because a node that refused a stored version would stop its streams. New pipeline versions forward
payload to any plugin after `decode` that does not declare `kNone`.

**No fix for models.** The file of XGBoost 2 and later does not have the `missing` parameter, and a model that was
trained on category codes has the same trees as one trained on those numbers as values.

**Cost.** An undeclared plugin after `decode` receives all payload.

**Tests.** `Alerts.AreRefusedIfNoEventOfTheirTypesHasTheProtocol`,
`test_admin_api_gives_a_pipeline_the_defaults_of_a_file`.
