# Port rules matched ICMP codes, and suppression depended on case

**Found by** a model tester.

**Symptom.** `dest_port = { min = 1, max = 1023 }` matched an ICMP error with code 13. One name in three spellings gave
three alerts.

**Cause.** Rules read the raw port members, which hold the ICMP type and code. Suppression hashed the raw text.

**Fix.** Rules get the ports of the result line. Text is hashed in lowercase, and a host name without its trailing dot.

**Cost.** An alert that is suppressed by uppercase text can repeat once after the upgrade.

**Tests.** `Alerts.TakeNoIcmpTypeOrCodeForAPort`, `Alerts.AreSuppressedByNames*`.
