# Sockets and the handshake

**The problem.** One port carries reports of a few bytes and batches of megabytes, and anybody can connect to it.

**Receiving.** Small messages want many to a system call, and large ones want no copy. One `recvmsg` serves both: its
first part is the rest of the message in progress, in that message's own memory, and its second is 64 KiB of read-ahead
on the stack. After a large message the read-ahead shrinks to 512 bytes. Small messages are copied out, so that a kept one
does not pin a large buffer, and an idle connection holds no read-ahead buffer at all.

**Sending.** Everything sent in one turn of the loop leaves in one `sendmsg` at its end, bodies by reference. A turn moves
about 1 MiB each way for one connection at most.

One connection between two threads over loopback, checksummed at both ends, 64 messages in flight, each acknowledged
(`experiments/linux/stream.cpp`; a shared host at load 4 or so; two runs of one second):

| body | messages/s | Gbit/s | page faults | Gbit/s without `mallopt` | page faults without |
|---|---|---|---|---|---|
| 64 B | 590,000, 589,000 | 0.3 | 429, 433 | 0.3 | 434, 438 |
| 4 KiB | 316,000, 285,000 | 10.4, 9.3 | 452, 457 | 10.3, 9.5 | 460, 462 |
| 128 KiB | 28,700, 30,200 | 30.0, 31.7 | 791, 795 | 29.8, 30.6 | 1,253, 116,137 |
| 1 MiB | 3,200, 2,600 | 27.1, 21.7 | 3,259, 3,259 | 27.4, 27.1 | 20,778, 5,318 |
| 4 MiB | 750, 730 | 25.2, 24.3 | 11,707, 11,705 | 24.7, 22.6 | 19,911, 19,912 |

**A wrong guess.** We expected malloc's handing back of large buffers to cost much of the rate, and had a pool in mind.
glibc raises its thresholds by itself, and the rate is the same with and without help. Two `mallopt` calls stay, because
they make the number of page faults low and repeatable. No pool was built.

The rest was reasoned, not measured.

**The header has a checksum of its own.** With only one over the whole message, a flipped bit in a size makes the receiver
wait for megabytes that never come, on a connection that looks healthy.

**The dialer signs first.** If the listener did, anyone who can connect would get a signature to test guessed keys against.

**Strangers.** A plain cap on unfinished handshakes lets idle connections lock everyone out. Evicting the oldest cures
that, but then 600 agents that dial at once evict each other. So the oldest is evicted only after 250 ms, and until then
newcomers wait in the kernel's queue. With 1,024 places, it takes over 4,000 new connections a second to make that queue grow.

**Not defended at first.** After the handshake, messages were checksummed but neither signed nor encrypted, and one holder of
the read-only key could pose as an agent to another. [`--encrypt`](../clients/encrypting-between-machines.md) now answers the first, and
a verdict that only the full key can certify the second.
