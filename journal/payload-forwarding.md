# What reassembly forwards

## Problem

A hop costs about as much per byte as hashing does, and `decode` reads only handshakes and heads. Forwarding all payload
sends 92% of the capture over one more hop.

## Options

| Option | Result |
| --- | --- |
| Forward everything | 91.7% of the generated mix. Kept as `forward_payload = "all"` |
| `decode` tells `reassembly` when to stop | Not built: the output would depend on timing, so a replay would differ |
| A fixed depth per flow | Not built: it loses later requests of keep-alive connections |
| Omit any segment without CRLF, or trust a head at any segment's start | Not built: a body that contains a head could hide the requests after it |
| Decide from a direction's first bytes, and follow HTTP framing while it is exact | **1.66%** of the generated mix. Chosen |

Flow records, hashes and entropy are computed in `reassembly` while the bytes are in cache, so no later stage needs the
bulk. The filter gives up for good on a direction at the first doubt: a split head, chunked encoding, two lengths, a
response that may answer HEAD. Tests check that both settings give the same events on generated traffic and on all 61
public captures.

## Limits

The generated mix has most bytes in large TLS flows. Short real captures forward much more, records included: 11% of
`mixed-web-browsing.pcap`, 41% of `mixed-tls-teams.pcap`, 44% of `mixed-lan.pcap`, and 51% and 63% of two captures
under 80 KB. A TLS connection whose capture starts inside a record, STARTTLS and chunked downloads are forwarded whole.
One-packet flows grow: 384 bytes of records for a 94-byte capture record.

## Plugins

With the cheap default, a plugin that scanned payload found 0 of 140 matches in `mixed-web-browsing.pcap`, silently.

| Option | Result |
| --- | --- |
| A virtual method of `Stage`, or a member of the descriptor | Not built: either changes the ABI of existing plugins |
| `reassembly` nodes load the later plugins to ask them | Not built: their results would depend on a file outside the pipeline version, and a plugin would run on other roles' nodes |
| Only rewrite the settings when the configuration is read | Not built: stored versions and callers of the admin API would still miss payload |
| `reassembly` forwards everything whenever its records reach a plugin; an optional second symbol becomes settings when the configuration is read | Chosen. An old plugin is right, and pays the full volume until it declares `kNone` |
