# 326: An agent that was given a copy of etcd joined the original cluster

A snapshot was restored beside a live cluster. An agent that was started on it called the original's coordinator, followed the original's map, and could be given its work.

**Cause.** The copy has the original's history, and names its coordinator by the right incarnation.

**Fix.** An agent reports to nobody until it has seen its own etcd written to: a pulse, or a new map. In a copy there is none, so it takes over there.

**Test.** `tests/system/copies/agents_of_a_copy_never_call_the_original.py`. Its case `stranger` failed before.

**Cost.** An agent that starts beside a live coordinator joins about a tenth of a second later. If every agent has just started and the last coordinator's address is silent, the next takes over 1.5 s later.

The simulator's agents left this wait out at first; see [442](442-sick-machines-found-late.md).

**Found by** its author, while going through each kind of connection for 190.
