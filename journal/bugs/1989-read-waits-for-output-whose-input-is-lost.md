# 1989: A read waits for output that cannot be computed again

**How it showed.** One `--racks` seed of about 5,000, in which input was destroyed on purpose. An output's pair of machines failed, and its tail was abandoned at round 87, to be computed again. The input for those rounds was lost.
A plain read gave all up to round 87, and then neither ended nor failed within a minute.

**Cause,** as far as it was traced. A reader gives up only if it has all that status counts as saved (`ReadClient::give_up_in_time`), and status counted more than 87.
Rounds beyond an abandoned tail's end are in no segment, so they are never called lost. One of the pair had come back, and may still have had them; that was not looked at.

**Fix.** A plain read that waits for such rounds watches the nodes. Once none has moved in 30 statuses, a second apart, it exits 1 and says so.
That holds whatever stops the graph: input that is lost or away, its own or a host's. A replay that moves is waited for, however long.

**What failed.** The first version compared the nodes' rounds. Status gives the furthest that each has been, so a sound replay seemed to stand still. It now goes by their rates.

**Not chosen.**

| option | why not |
|---|---|
| Call those rounds lost. | Their input may come back with a disk, and a guest's plan does not have its host's losses. |
| Give up after a fixed time. | A sound replay from round 0 may take longer than any. |

To take the rounds back from a member that has returned was not tried. Its files stay, and the rounds are made again once their input is back.

**Cost.** Such a read also exits 1 if the input is merely away for over half a minute. `--follow` waits as before.

**Test.** `tests/sim/logs/stranded_read_test.cpp`. It puts the higher count into etcd, as a deposed coordinator leaves it. The seed was not noted, and so was not run again.

**Found by** the simulator.
