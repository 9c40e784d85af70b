# 198: thousands of outputs were slow to get going, or never did

**How it showed.** With 3,000 outputs on three machines of a busy host, the machines took each other for dead, and the run rewound again and again.

**Cause.** Reports, the coordinator's steps and several timers each take a pass over the logs, in every turn of the loop. But a turn served only 256 sockets, so the coordinator's waited for dozens of turns.
A new plan takes such a pass in one piece, which can outlast any fixed patience. And each log dials its own connections: a handshake took five turns, those at the back of the queue gave up after 5 s, and joined it again.

**Fix.**
- A turn serves every socket that is ready (`linux/os/event_loop`).
- A turn is not bounded, but in proportion to the logs, and so now is the patience with an agent: beyond 640 logs, 1.5 ms more for each. So is a client's with the coordinator. Reports and steps rest for a twentieth of that (`cluster/grace`).
- At most 256 handshakes with one peer are under way on a thread (`linux/network/dial_queue`). Once the loop has 128, a thread of their own makes the rest (`linux/network/side_thread`).

**Test.** `tests/system/failover/thousands_of_outputs_start.py`, which now also allows only one rewind. It was seen to fail before, with four. By hand, 8,000 outputs kept their schedule too.

**Cost.** With more than 640 logs, a machine that falls silent is found later: with 3,000 after 4 s, and never after more than about 30 s. One whose connection closes is found in a fifth of that. Smaller graphs are as before.

**Found by** the review that listed the known bugs at c29404f.
