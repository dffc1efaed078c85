# The certificate procedure could not end the expiry warning

**Found by** a model tester: after `cluster certify`, `status` still said that the new certificate expires.

**Cause.** The authority has the same ten years and is older, so it expires first. No command renewed it.

**Fix.** In the authority's last year, `cluster certify` signs it again with its own key and name, so old and new files verify
against each other. `status` names the authority and the step.

**Cost.** `ca.pem` must be distributed once in ten years.

**Tests.** `tests/system/test_certificate_renewal.py`.
