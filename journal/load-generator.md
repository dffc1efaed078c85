# Load generator and checker

## Problem

Every claim about speed or faults rests on this instrument. It has to offer open-loop load from 30,000 streams on the
machine that also runs the cluster, check every result, and not hide a failure.

## Design

- **The load is a function of the scenario.** Each process derives the same streams, due times and suspensions from the
  seed, so taps need no coordination, on one machine or many.
- **No payload is stored.** Synthetic bytes are a function of stream, sequence and offset. Capture traffic keeps one
  250-byte generator state per unacknowledged chunk. Resends and the check generate the bytes again.
- **The check runs afterwards**, on 32 bytes per chunk and 24 per result. Checking during the run would double the
  stages' CPU. The metrics are pure functions of that history, so tests can feed them any failure.
- **Local and remote hosts speak one protocol.** Local ones are forked over socket pairs, so every run exercises it.
- **Tap faults reuse the link emulator.** A dropping port holds what is written and delivers it when the drop ends, which
  is what a duplicated connection needs. A first plan had a socket decorator of its own.

## What went wrong

| Symptom | Cause | Fix |
| --- | --- | --- |
| A p99 scheduling delay of 320 ms and more, with the generator at 2 cores, even at nice -10 | Linux's autogroup shares the CPUs between sessions first. Each node had a session, and all generator threads shared one. A thread ran for 0.56 s and waited for 2.5 s. The first guess, long loop iterations, was wrong: the profile was flat. | Each tap process and the consumer have their own session, with priority if that is permitted. |
| 1,752 flows per Gb after the warm-up instead of about 1,000 | Fast packet time leaves a backlog of up to 64 short flows per stream, which a slow stream needs minutes to send. | The backlog ends with the warm-up. That leaves 1,377, with 30% DNS instead of 40%; the rest is probably the first long flows of 30,000 slow streams. |
| On 200 nodes a fault came 1.5 s late | The survey before it, on a saturated machine, also listed every socket. | Sockets are listed apart from the survey, and the survey starts earlier on a large cluster. |

## Cost

One run each, on a shared 32-vCPU machine, taps and consumer together:

| Load | Cores | p99 scheduling delay | Cluster's cores |
| --- | --- | --- | --- |
| `kinsale.json` for 14 s at 5 Gb/s | 2.2 | 1.8 ms | 17 |
| 300,000 chunks/s of 2 KB, more than the cluster took, so with resends | 3.8 | 1.3 ms | 18 |

60 Gb/s and 1,000,000 chunks/s are not measured.

## Choices where the format is silent

| Question | Choice | Reason |
| --- | --- | --- |
| Captures whose timestamps span years | What remains at `duration_s` is due then | Four of the test captures span more than five years. |
| The last chunk of a closed stream | Minimal, not the pending bytes | A first chunk has its full size, so flushing too would raise the load of short-lived streams severalfold. |
| Chunks queued behind a refused one | Count as refused | They wait for the same retry. |
| `max_tap_backlog_s` in the warm-up | Counts | It is the stricter reading. |
| An `old` disk of the `busiest` node | The target is picked 3 s early | Copying every candidate's log would disturb the run. |

With monotonic clocks 5,000 s ahead and 900 s behind in time namespaces on loopback, `crash_node.json` passed with a
measured offset uncertainty of 0.04 ms.

## Bursts

The test was `lasting/reconnect_30000` with 20,000 more streams that flush at the same instant. Each row is one run on an idle machine.

| Tap threads | Largest scheduling delay during flushes | During the reconnect | p99 of the run |
| --- | --- | --- | --- |
| 4, by mean load | 33 ms | 72 ms | 9.3 ms |
| 20, by burst size | 6 ms | 37 ms | 26 ms |

More threads made the p99 worse. The delays were about 26 ms wherever connections opened, which suggested the growth of the
descriptor table: with several threads, the kernel waits for an RCU grace period. Taps and nodes now grow the table at their start.

## What its CPU time is spent on

In one profile of an overloaded `kinsale`, the kernel had 52% of the generator's time, which on loopback includes delivery to
the nodes. No function had over 6%, and building packets had about a fifth. So replaying stored traffic could not halve the cost, and
it would make flows repeat. It was not built.
