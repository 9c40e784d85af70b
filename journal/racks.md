# Racks: one rule for machines and for what they share

**Problem.** Nine of a feed's ten shards went to consecutive machines, and a snapshot's copies to the next two. So one rack took whole feeds along,
and three neighbours ended a run with `--retain` for good, though all its feeds could be read ([313](bugs/313-three-machines-take-the-checkpoint-along.md)).

## The choices

| question | taken | instead of | why |
|---|---|---|---|
| A machine with no rack | It is a rack of its own. | A second path for clusters without racks. | Every older test then runs the new code. The same holds among fewer than three racks, of which none could be lost. |
| Three or four racks | A narrower code: two shards in each. | Ten shards, four in a rack. | An acknowledgement rests on `w` shards, so only `w` − `k` may go. It costs 2 or 1.6 times the input on disk, against 1.43. |
| A rack far smaller than the rest | It does not widen the code. | The widest code that fits. | Two machines beside three racks of 40 would each take a shard of every feed. |
| Repair | What a rack has beyond its share does not count. | A balancer of its own. | The one survey then moves it, and releases the old copy only when the new one has been read back. |
| Old rounds of ten shards, on three racks | The surplus shards are kept twice. | Coding them again, or three whole copies. | It is one shard more, and no segment changes its code. |
| A checkpoint behind which input is trimmed | `n` − `k` + 1 copies, at most half in a rack. | `w` − `k` + 1, as before. | Input survives three losses once all its shards are there. It costs a fourth copy. |
| A warm standby in a poor place | A reserve gets warm in the better one first. | Moving it. | The feed is never without one. |

Without racks, machines stand in a circle by name, and each copy goes into the widest gap. In a corner turn of 512 on 600 machines,
no 40 neighbours have more of any feed than it can lose (`tests/unit/graph/placement_test.cpp`).
That takes a limit of two neighbours. A price for each, of twice the strain, left 202 feeds exposed, since the idle spares are neighbours too; and it spoilt the balance on 19 and 38 machines.

## What the tests found

- On three machines `n` − `k` + 1 is all of them, so one with too little memory for a snapshot stopped all trimming. The last copy is not waited for if its keeper is late and no other is left.
- A segment with one lost round has no complete holder, ever. Its surplus shards were reckoned from the complete ones, so its other rounds rested on one rack for good.
- A reserve that was started to even the standbys out was counted as load, and so was stopped in the next step, for ever.
- A new coordinator took a straggler back at once if that was among the first three to call, since the logs then seemed to need it. Other ensembles changed the draws that had hidden this.
- Racks of 3, 1 and 1 machines lose nothing with the first, but the feeds then wait, since promise 5 takes three machines. That is no bug: status and `check` say beforehand that no rack may be lost.

On one busy host, 25 agents in five racks lost one rack with its disks, under eight feeds at 1,000 rounds/s. Every byte was right, and the reader's longest gap was 0.36 s.
