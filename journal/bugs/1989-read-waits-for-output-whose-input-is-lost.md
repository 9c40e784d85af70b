# 1989: A read waits for output that cannot be computed again

**Open.**

**How it showed.** One `--racks` seed of about 5,000, in which input was destroyed on purpose. An output's pair of machines failed, and its tail was abandoned at round 87, to be computed again. The input for those rounds was lost.
A plain read gave all up to round 87, and then neither ended nor failed within a minute.

**Cause,** as far as it was traced. A reader gives up only if it has all that status counts as saved (`ReadClient::give_up_in_time`), and status counted more than 87.
Rounds beyond an abandoned tail's end are in no segment, so they are never called lost. One of the pair had come back, and may still have had them; that was not looked at.

**No fix was tried,** for lack of time, and there is no test yet. The tail's rounds should be taken back from a disk that has them, and otherwise be called lost once their input is.

**Found by** the simulator.
