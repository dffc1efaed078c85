# Events of TLS servers, DHCP, Kerberos, SMB, SMTP, FTP, RDP and files

## Problem

On 61 public captures and one of an office network with real servers, Suricata 7.0.10 wrote 678 events of types that 0.3.0
lacked, and certificate fields. A forensics case turns on these. They must not raise the main job's CPU time per byte.

## Agreement with Suricata

`experiments/suricata_comparison` has the method, with all files and hashes on. An event is equal if it has every member of
Suricata's object with the same value. Three members are not compared: `ja3.string` and `ja3s.string`, of which only the hashes are
written, and `smb.id`, a counter that each further event here shifts.

| Type | Suricata | Equal | Here |
| --- | --- | --- | --- |
| `tls` | 60 | 60 | 66 |
| `dhcp` | 40 | 39 (97.5%) | 42 |
| `krb5` | 15 | 15 | 18 |
| `smb` | 78 | 71 (91.0%); 78 without `ack_reason` | 86 |
| `smtp` | 5 | 5 | 5 |
| `ftp` | 27 | 26 (96.3%) | 27 |
| `rdp` | 2 | 2 | 2 |
| `fileinfo` | 532 | 514 (96.6%) | 530 |

| Events | Capture | What tshark 4.0.17 shows | Difference |
| --- | --- | --- | --- |
| 7 `smb` | `offload-tso-smb` | `dcerpc.cn_ack_reason` is 2 in each bind acknowledgment, as in frame 61 | Suricata writes 0. The wire's value is kept. |
| 1 `dhcp` | `link-raw-ip` | Frames 67 and 68 have one time and one IP identification | A duplicated packet has one event here. |
| 1 `ftp` | `mixed-services` | Frame 186 has a password | Results never have one. |
| 5 `fileinfo` | `mixed-lan`, client ports 49613, 49370, 38314, 46200, 35664 | Content-Length is 9,418,655, 54,418, 103,854, 203,697 and 238,093; the capture has 2,048 to 25,704 bytes | Equal hashes. Suricata says `CLOSED`, and this `TRUNCATED`. |
| 4 `fileinfo` | `mixed-lan`, ports 45422, 49380, 49412 | The first response is not in the capture: the first captured one has sequence number 7,116, 63,513 and 41,900 | Suricata gives later bytes to the first request. Here the sizes are the responses' Content-Length. |
| 2 `fileinfo` | `http-keep-alive`, `tcp-gap-http` | Segments are lost, as before frames 179 and 10 | Suricata gives a hash. That of a file with a gap identifies nothing, so there is none here. |
| 2 `fileinfo` | `link-same-tuple-three-vlans` | One connection in three VLANs | A mirrored copy has no event. |
| 1 `fileinfo` | `smtp` | The attachment in the followed stream has 10,807 bytes and the hash given here | Suricata includes the delimiter's CRLF. |
| 1 `fileinfo` | `tunnel-erspan-vxlan` | Frame 5 has the body `Hi Andy!`, without a length | Suricata hashes one byte. |
| 2 `fileinfo` | `ftp-ipv4` | Two `RETR` data connections, as in frame 46 | **Not built:** it needs state across flows. |
| 1 `fileinfo` | `link-vlan-mpls` | Frame 37 is an HTTP/0.9 request, whose response has no head | **Not built.** |

Suricata discards packets whose IP length is 0 because of segmentation offload, such as frames 28 and 35 of `offload-tso-smb`. Those
give further `krb5` events and the session setups here. SMB uploads and compound requests, form uploads and RDP's `connect_request` were not compared with
Suricata. Tests cover them with built messages; RDP's failure has no test.

## File hashes

`stage_cost --streams 1500 --total-mbit-s 1500` and `analyze` of 1 GB from `generate --seed 77 --rate-mbit-s 450`, without LTO, on one core of a
busy AMD EPYC machine, alternating. Unchanged code varied by 20% between the runs of `stage_cost`.

| | Before | Default | With `"http"` in `file_protocols` |
| --- | --- | --- | --- |
| Forwarded by `reassembly`, of the capture | 1.71% | 1.62% | 18.3% |
| Results, of the capture | 1.55% | 1.57% | |
| `decode`, ns per byte, three runs; `reassembly` takes 0.62 to 0.76 | 0.072, 0.058, 0.080 | 0.083, 0.064, 0.087 | |
| `analyze`, CPU seconds, median (range) of five | 0.96 (0.90 to 0.99) | 0.99 (0.96 to 1.04) | 1.18 (1.14 to 1.23) |

HTTP's files cost 19% in one process, and 11 times the bytes on the second hop, so they are a setting. SMB and SMTP were already
forwarded whole, so their files are on. The generated mix has neither. On 328 MB of only SMB reads, `analyze` went from 0.35 s (0.33 to 0.45) to 0.57 s
(0.56 to 0.60), and on as much of base64 attachments from 0.44 s (0.44 to 0.55) to 1.03 s (1.00 to 1.10). These files are hashed one at a time;
the lanes of `reassembly`'s hasher were not tried here.

| Option for HTTP | Result |
| --- | --- |
| Forward bodies and hash in `decode` | Chosen, as a setting. `reassembly` gets it from `decode`'s, so the two cannot disagree. |
| Hash in `reassembly`, where the bytes are | Not built. It saves the hop, but a second SHA-256 of a sixth of the bytes is still about 7% of that stage, and it would need chunks, gzip and forms there. |
| Only small bodies by default | Not built: padding a file would silently avoid its hash. |

zlib's state cannot be saved, so a compressed body is buffered up to 4 MiB and decompressed at its end. An own resumable inflater was
not built. At `max_buffered_bytes` such a body is hashed as it is, and SMB drops its waiting parts, before any flow stops decoding.

## Decisions

**One `tls` event for both sides.** A second event for the server would keep the ClientHello's event immediate, but a rule could not test a
name together with a certificate, and EVE has one. The first version ended the wait at the client's next payload, which a one-way capture
may never have; the alert then came with the flow's timeout, after 300 s. The stream now orders its waiting ClientHellos by time.

**`reassembly` follows the server's records.** It forwarded 512 bytes of that direction. A fixed 32 KiB would forward mostly ciphertext.
It now forwards handshake records and stops at the first other one, which for TLS 1.3 is less than before.

**Certificates and Kerberos share a DER reader** of 50 lines that allocates nothing, and accepts the truncated tickets of SMB's message heads.

**The feature `event_count` ignores the new types.** Otherwise a model trained with 0.3.0 would see other values for the same flows, and
values that depend on `file_protocols`.

**FTP's multiline replies end an event at each segment.** One event for the whole reply is tidier, but 5 of Suricata's 27 would have no
equal. A command still always has its reply's code, and a later line is never given to the next command.

**Events repeat at most 1 KiB of a field.** The first version gave each attachment the mail's whole envelope, so that a part of 40 bytes
could give an event of 190 KB. Review found it; the fuzzers' inputs are too short to.

**`ack_reason` is the wire's.** Writing 0 would make all `smb` events equal, with a wrong value. Suricata's `rust/src/smb/dcerpc.rs` copies only `ack_result`
from a bind acknowledgment, so its `ack_reason` is 0 whatever the server has sent. The 95% goal stays missed for `smb` on that account.
A second check with `tshark -Y dcerpc.cn_ack_result -T fields -e dcerpc.cn_ack_result -e dcerpc.cn_ack_reason` found result 2 and reason 2 (transfer syntaxes not supported) in all 11 acknowledgments of that capture,
and no other member of the 7 events differs. The office capture has no difference of any type.

**Fuzzing** found nothing: each of the eight parsers' targets ran 5 minutes on half a core with sanitizers, from the captures' messages. That is only
34,000 to 92,000 inputs each, because every input also passes the snapshot checks.

## Lists of a million indicators

`analyze` of the same 1 GB with one rule that lists a million values, in CPU seconds, three runs each:

| List | 1 GB | A capture of 2 KB |
| --- | --- | --- |
| None | 0.72 to 1.00 | 0.03 |
| Addresses | 1.89, 1.97, 2.22 | 1.09, 1.15, 1.31 |
| Names | 3.43, 3.05, 2.98 | 2.27, 2.12, 1.79 |
| Suffixes | 2.76, 2.88, 3.04 | 2.07, 1.79, 1.94 |

The cost is loading, not lookups, which had 5 of 16,700 profile samples for names. The rules' text is escaped into the settings' JSON, parsed as
JSON several times and then as TOML, and each value is checked. Staying within 10% of a run of 1 GB needs a set that is built once and mapped
from a file, outside the settings. [Indicator sets](indicator-sets.md) do that.
