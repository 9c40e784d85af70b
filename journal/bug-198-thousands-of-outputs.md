# 198: thousands of outputs are slow to get going, or never do

**Open.** With about 3,000 outputs on three machines of a busy host, the machines take each other for dead, and the run rewinds again and again. Keep to a few hundred outputs for each machine.

**Cause.** Each log dials its own connections, all in one turn, and the listener evicted handshakes faster than they could finish. Beyond that, the loop of the outputs' head
is saturated by their appends and by its reports, and one turn of it takes about a second.

**Tried.** At most 256 handshakes with one peer are now under way at once (`linux/network/dial_queue`). On a loaded host all outputs then saved within a minute, after six rewinds,
where before 2,729 had saved nothing after 90 s. The rewinds remain: to cure them, a turn of the loop has to be bounded.

**Test.** `tests/bugs/198_thousands_of_outputs_never_start.py`, which is expected to fail on a loaded host.

**Found by** the review that listed the known bugs at c29404f.
