# Host state and the default alerts

## Problem

Scans, beacons and DNS tunnels show only across flows. Their state must be small, since there are 30,000 streams, and
deterministic. A rule that fires on ordinary traffic gets the whole product ignored.

## Options and choices

No labelled traffic was available, so thresholds come from reasoning about the ordinary traffic that resembles each
attack. Each such case is a test in `tests/classification/default_rules_test.cpp`. None of the thresholds is tuned on data.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a scan counts | A client's distinct ports or hosts: browsers, passive FTP and peer-to-peer clients have many | Only flows without a completed handshake, per client and host, and per client and port. These tables stay nearly empty in ordinary traffic. |
| Distinct counts | Exact sets grow with the attack | 256-bit linear counting: 32 bytes, about 5% error near the thresholds |
| When periods are measured | At flow ends, which come in the order of different timeouts | At flow starts. Connections under 1 s apart are one burst. |
| How long a period is remembered | Hours: about 6,500 entries per hour for a mean stream if every flow is new | 900 s, as a setting. A slower beacon is missed by default. |
| The domain of a DNS name | The public suffix list: a data file that would become part of the pipeline version | Two labels, or three for endings like `co.uk`. A long third label is data, so `t.co` is still one domain. |
| Unexpected ports | Any protocol off its registered port: the public captures have 16 such HTTP and TLS flows that look ordinary | HTTP and TLS only on another protocol's port |
| Repeated alerts | One per flow: a scan would give thousands | Suppression by attribute values, keyed by `signature_id` so that it survives a change of rules |

## Result

On the 61 public captures (about 720 flows) the defaults raise three alerts: an FTP password in `mixed-services.pcap`,
SMTP `AUTH LOGIN` in `smtp.pcap` and Telnet in `link-vlan-mpls.pcap`. The anonymous FTP login in `ftp-ipv4.pcap` raises
none. 1 GB of generated traffic raises none. These inputs are too short to test the beaconing rule's false alerts.
