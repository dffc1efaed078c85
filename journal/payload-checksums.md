# End-to-end payload checksums

## Problem

Each node computed frame and log checksums from its own memory. A byte that changed between a receive and the next send or
write got a valid CRC, and became a wrong result on two disks (I17).

## Options

| Option | Outcome |
| --- | --- |
| One CRC per chunk, in a new header field | Not built. Released taps do not send it, and a tap would have to read a chunk before it sends the header. |
| Carry each item's CRC-32C, verified against the tap's frame checksum, and derive those of parts and concatenations | Chosen. It needs no wire change, and the primary reads a payload once instead of four times. |
| Verify `stream_checksum` for every tap | The released protocol calls it opaque, so valid taps would be refused. |

A client with one connection turns frame checksums off, so `stream_checksum` is all that it has. Ingress verifies it if the tap
declares it, or if consecutive values have the form of the documented CRC-32 pair. A tap whose values only look like that pays one
resend. Log fragments grew from 64 to 128 KiB, the size of a tap's piece, because each split costs a read.

## What the test found

`tests/ingress/memory_corruption_test.cpp` flips a bit in a holder's receive buffer just before or after the log write.

1. The transport's frame builder dropped the carried CRC when it split or copied an item.
2. We assumed that `Slice::take_prefix` is safe everywhere. It reads the smaller part and derives the other's CRC, so a corrupt
   smaller part passes, and only its sibling fails. That is enough within one channel or entry. The forward cache, however, may send
   one part and take the other from the log, or give it to the next route.
3. Dropping a split piece at a reroute was not enough: 1 of 24 cases still had a wrong result. The cache now keeps a piece whole and
   derives each part's CRC from the bytes outside it. All 598 cases of a longer run then passed.
