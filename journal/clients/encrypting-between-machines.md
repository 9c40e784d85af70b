# Encrypting between machines

The handshake keeps strangers out, but whoever is on the wire could still read or alter what follows it.

TLS was the obvious way, and was not tried: it needs a second handshake and buffers of its own under our framing, which
reads large messages straight into place. We already had an authenticated handshake, so it now also carries X25519 keys,
and each message is sealed by AES-256-GCM in place of its checksum. The keys could have been derived from the cluster's
key and the nonces alone. But all readers share one key, so any of them could then have altered what another reads.

The listener decides, and its choice is part of what both ends sign. So clients need no option, and nobody on the wire can
turn it off. When it is off, a message takes the old path after one test of a pointer; that was not measured separately.

`bench/throughput.py CASE --pacing elastic [--encrypt]`, two runs each, in turn. The host's load was above 150 on 32 cores,
so trust the CPU figures more than the rates.

| | plain | encrypted |
|---|---|---|
| 900 nodes on 8 machines, µs of CPU a node and round | 1.05, 1.06 | 1.07, 1.23 |
| rounds/s | 9,350, 14,997 | 10,934, 14,312 |
| 8 logged feeds on 8 machines, µs of CPU a node and round | 5.90, 5.75 | 6.75, 8.06 |
| rounds/s | 26,571, 25,438 | 21,489, 18,076 |

Placement keeps most of the first graph's links inside machines, so it pays 2 to 16% more CPU. In the second every feed
crosses the network twice before a node sees it, and it pays 14 to 40%. `openssl speed` gave 4.2 GB/s for the cipher on
one core. That is too dear to force on an observatory's private network, so it stays an option.
