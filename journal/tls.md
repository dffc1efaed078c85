# TLS on links

## Problem

Links beyond loopback need TLS. The transport must not know about it, and a process has thousands of mostly idle
connections.

## Choice

`TlsNetwork` decorates any `Network`, so it also runs over the link emulator and in the simulator. The kernel used for
development has no kTLS. OpenSSL reads through a custom BIO, 64 KiB per system call. Writes are encrypted in batches of
64 KiB, and small buffers are gathered into full records, since each record has a fixed cost. An idle connection holds
no buffer. AES-128-GCM is preferred. No other design was measured.

Clients check that the cluster's authority signed the server's certificate, and do not check its names: the authority
signs for nothing else, and every node is trusted equally.

## Cost

`eagerpipe-link-bench`, one loopback connection, one thread per side, 256 KiB writes from one reused buffer, three
alternating 1 s runs on a shared 32-vCPU EPYC machine. The cost covers both ends of one hop.

| | Gb/s | Core-s/GB |
| --- | --- | --- |
| Plain | 36.1, 30.8, 55.4 | 0.38, 0.41, 0.24 |
| TLS 1.3 | 11.9, 9.9, 7.5 | 1.28, 1.46, 1.86 |

TLS adds about 1.1 core-s/GB per hop. At the 4 GB/s per core that AES-GCM reaches here, the cipher is about half of that.
