# Default alerts never fired for some addresses, tunnels and domains

**Found by** a model tester.

**Symptom.** No alert for a scan of 10.1.0.255, a scan within NVGRE, or a DNS tunnel under `qxz.zz`.

**Cause.** Every private address that ends in 255 was a broadcast address. Host state and suppression were keyed by the
whole tunnel identifier, which varies for each flow in NVGRE and GTP-U. Every label of up to three letters under a
country code was a public suffix.

**Fix.** A TCP peer or a sender is a host. The keys omit the bits that flow lookup ignores. A list of second-level
labels replaces the length test.

**Rejected.** The Public Suffix List changes over time, so replays would differ between nodes. A tunnel type for NVGRE
would be out of range for compiled plugins, and masking every large GRE key would merge ordinary tunnels; `reassembly`
marks such flows instead.

**Tests.** `Features.TakeNoTcpPeer*`, `Features.CountSubdomainsOfAShortDomain*`, `Tunnels.*`.
