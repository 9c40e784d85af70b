# 2701: SIGTERM dropped packets that had been heard

A receiver ended as soon as its quarantine was empty. Packets that waited in the sequencer behind a gap, or in the kernel, went with it: up to `--patience` of them, or a jump's five seconds.
And the service exited 0 with samples only in memory whenever the disk was down to its margin of 256 MiB, so a restart of the machine lost them.

**Fix.** It listens on until all that came before the signal has been judged, and after 6 s stops waiting for late packets. To release them at once was rejected: a stray that the next packets would have exposed would be logged.
A service that is ending may use all the room that there is. If that is not enough it exits 1, and the ring stays for its next start.

**Test.** `tests/system/sources/receiver_that_is_ended_keeps_all_that_it_heard.py`
