# Carried checksums and zero-copy sends

## Problem

Each send read its bytes twice: for the frame's CRC, and to copy them into zeroed socket pages. In `kinsale` at 20 Gb/s, `sendmsg`
took 1.9 of the 6.9 ingress cores. The CRC came from the sender's own memory, so it protected only the wire.

## Carried checksums: kept

| Option | Outcome |
| --- | --- |
| A CRC field in each record | Not built: old taps would need a second format |
| **The frame's CRC is combined from those of its items** | No wire change. A receiver computes one CRC per item, and verifies them all through the frame's |

When an item is split, the smaller part is read and the other's CRC is derived. Corruption therefore fails in one of the two parts, though
not always in the corrupt one; both belong to the same chunk. The effect on CPU time was not measured alone.

Hooks to receive into the log's own memory were built and removed: the log writes from the pool's buffers.

## `vmsplice`, first attempt: not kept

The patch passes pieces from 24 KiB through one pipe per thread, and copies headers into that pipe.

- Only the peer's acknowledgment frees a page. After a withdrawn frame or a closed link, the pool replaces the pages with `MADV_DONTNEED`.
- A resend is copied, since the first transmission's acknowledgment may free the buffer.
- Data for clients is copied. One that acknowledged before reading would see the page's next content.

Core-s/GB of all nodes. Each pair is one binary with a switch, in consecutive 8 s runs on a 32-vCPU VM, with logs on tmpfs.

| Scenario | Copy | `vmsplice` |
| --- | --- | --- |
| `kinsale`, 20 Gb/s | 4.48 | 4.68, while profiled |
| `kinsale`, 32 Gb/s | 4.05 | 4.04 |
| `passthrough_4m`, 20 Gb/s | 3.70 | 3.71 |
| `passthrough_64k`, 20 Gb/s | 5.13 | 5.32 |

In `eagerpipe-transport-bench`, on a busy machine and without huge pages, it was worse in four pairs of five. A fifth pair of scenario runs
favored it, but is left out because the logs were not preallocated, and page allocation overloaded one run.

A prototype had gained 15%, and I expected the same. But the copy and the zeroing were only 0.45 of the ingress cores, and pinning, splicing
and releasing each 4 KiB page costs about as much. Over loopback the receiver also walks these small fragments, which it would not behind a NIC.

## `vmsplice`, second attempt: kept

Separate runs cannot show a gain of a few percent, so this time a switch changed at random every 200 ms within one run, and each role's CPU time was
fitted to it. The machine was a 32-vCPU Zen 3 VM that lost about 4 cores to its host. The load was 14 Gb/s, with admission and moves off; one run each.

| Change of CPU time | Ingress | Stages 2 to 4 | Load generator | All | Standard error |
| --- | --- | --- | --- | --- | --- |
| `kinsale` | -3.5% | -1.7% | -13.8% | -3.5% | 1.4 to 1.8 |
| `passthrough_64k` | -17% | -16% | -22% | -17% | 3 to 4 |

Over half of `kinsale`'s gain is the generator's. It comes from the transport, so an older version's generator cannot have it. In a bare program, a send of
50, 120 and 260 kB took 26, 45 and 76 µs with a copy, and 16, 27 and 38 by reference (means of two runs on a busy machine).

The measured version copied only frame headers into the pipe. The first attempt wrote each small part between two large ones with a system call and a fresh
pipe page of its own, which may be why it gained nothing. The final version was not measured alone. It differs as follows:

- **Small parts go to an area that is written once,** so that a whole flush is one `vmsplice` and one `splice`. A full area gets new pages through `MADV_DONTNEED`, and
  sockets keep the old ones. A ring that is reused, as in a prototype, could give a paused peer the valid header and body of a later frame.
- **Pool pages are freed by the peer's acknowledgment,** or else replaced, as before. Relying on the frame's checksum instead would be simpler, but would put
  unrelated heap bytes on the wire.
- **A short `splice` does not show a full socket.** A signal also ends it, and the edge-triggered socket would then never report that it is writable.
- The client library copies: it must not ignore SIGPIPE for its host program, and remote taps use TLS anyway.

The receiver may pay part of the gain back. In profiles on Zen 3, the copy in its `recvmsg` took 0.39 core-s/GB for both holders, and 0.27 with TLS, whose senders copy
and whose reads are smaller.

## Not built

- No lookahead copy, and no emulator peek: the prototype gained 2% from each.
- One copy instead of two for items of up to 4 KiB: all of `memmove` is 1% of the ingress time in `kinsale`.
- Flat channel tables. Links and channels are prefetched instead.
