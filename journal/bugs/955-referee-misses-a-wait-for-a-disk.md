# 955: The simulator took a rightful refusal for a wrong one

`--analysts --seed 1070016` failed at 0fa4d25: a run "was neither resumed nor refused".

**Cause.** The referee was wrong. The resumption was sent while the cluster was suspended. It was refused at 16.786 s, rightly, since the recovery waited for one disk ([581](581-old-disks-hide-an-epoch-among-five.md)).
That disk was heard at 16.796 s, and the answer arrived at 16.840 s. The referee looked for the wait only at the moments of the question and of the answer.

**Fix.** It looks at every map in between too. Tidelock is unchanged.

**Test.** That seed, which passes at 0fa4d25 with this change alone. Later commits draw other faults from it.

**Found by** the simulator, seed 1070016.
