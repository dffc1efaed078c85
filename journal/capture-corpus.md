# What the public captures showed

With only its own test inputs, the first version matched 58 of the 61 public captures. All 61 match now.

| Capture | Cause | Fix |
| --- | --- | --- |
| `link-pppoe-qinq.pcap` | Some equipment counts Ethernet padding in the IPv4 length (46, in a PPPoE payload of 42). Six padding bytes became TCP data and won the overlap with the real ones: right length, wrong hash | The PPPoE length bounds the IPv4 length. Bounding it by the frame everywhere would misread taps that slice packets |
| `tunnel-erspan-vxlan.pcap` | VXLAN-GPE on UDP port 4790; then a request target with a space | Decoded; the URL ends at its first space, as in Suricata |
| `link-same-tuple-three-vlans.pcap` | One connection in three VLANs is three flows, and gave three `http` events. The expected values allow one, because both oracles were run without regard to VLANs | See below |

## Mirrored connections

The options were to call the expected value wrong, to withhold the copies' payload in `reassembly`, or to drop repeated
events in `decode`. A mirrored trunk really does show routed connections twice, so one event is the better answer.
Withholding payload would leave the copies without a protocol label, and a decoy SYN inside a forged VXLAN packet would
hide a real connection's requests. `decode` therefore drops only an event with equal content, endpoints, first sequence
number and position, in another VLAN or tunnel, within one second.

## Timestamps

Flow start and end times and ICMP packet counts per Community ID equal tshark 4.0.17's on all captures, with one
exception: `format-two-link-types.pcapng` has packets dated in the year 586524, which are clamped to 2116.

That file also has one packet dated 2061 among packets of 2015. It ends every open flow. Waiting for a second packet to
confirm a jump would instead split the first flow after a real pause, so jumps forward are trusted, and packet time
recovers after 256 late packets.

## Fuzzing

`packet_decoder_fuzzer`, `reassembly_fuzzer` and `reassembly_snapshot_fuzzer`, seeded from these captures, each ran ten
minutes twice under ASan and UBSan without a finding. Reading the code found what they could not: an exception from the
output left queued hashes that pointed into a destroyed stream.
