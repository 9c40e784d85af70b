# An output does not wait for its machines

A log's tail can be sealed only if its pair can show where it ends. They cannot when both are gone, or one is gone and the
other has restarted. A feed must then wait. An output can be computed again, and it took three tries to use that.

1. **Reopen at once, at the last round known to be saved.** The graph went on, but `saved` went back, and the checker saw a
   plain `read` exit 0 at round 3,000 after a follower had been given 3,020.
2. **Wait, as for a feed.** Correct, but one dead machine and one restarted agent stopped the whole graph until an
   operator came. The checker's `absent_output` showed that every time.
3. **Reopen, and write down that the end is in doubt.** This is what is built: `src/coordinator/logs/catch_up.hpp`.

The plan lists the abandoned tail with a ceiling on what it can have saved. Until the replay has passed the ceiling, a
head's answer is not an end, so a plain `read` waits, and exits 1 [unless the output is nearing a ceiling](../bugs/3200-read-gives-up-on-an-output-that-advances.md). Followers are not held up.

## The ceiling

Only the last three were built. The others were turned down on paper.

| source | verdict |
|---|---|
| A limit in etcd that heads may not pass | No: a healthy graph must run on without etcd. |
| The schedule | Not at first: it rests on wall clocks, starts afresh on a resumption, and `--rate max` has none. [Now where none of that applies](../bugs/103-output-catches-up-for-ever.md). |
| The furthest round that a neighbour reported | No: that is a lower bound, unless one process saw every generation of the tail. |
| The run's last round | Yes, if it has one. |
| What the feeds have acknowledged, plus the shortest chain of links to the output's node | Yes. It is also just where the graph rests when input stops, so an idle graph needs no special case. |
| The old pair's copies, once both are back | Yes. For an endless graph without feeds it is the only one, short of `tidelock seal`. |

Holders get one second to come back first, since a mere restart then seals exactly and leaves no rounds out of reach.

## What testing found

`absent_output`, four seeds, 1,000 rounds/s, on a very busy host. With both holders killed, output stood still for 2.17 to
2.19 s. One second of that was the replay waiting to compare its frames with copies on the new pair, which the old segment
listed as holders though they had nothing. Without that it is 1.17 to 1.22 s.

The simulator got a fault that strands an output. In 3,000 seeds, 1,008 seals left catching up to do, and 161 cut off rounds
that somebody had been given; all seeds passed. An earlier 8,000 had found one bug, at one seed: a machine that became head
again reported the count of its *previous* epoch, which had been harmless while no epoch could start below the end of the
last. Rounds that were never written were then declared lost. Of two planted bugs, ending a read too early is caught at seed
35, and a ceiling that forgets the links' delays at seed 2,867.

## What it does not cover

- Machines that are cut off from the coordinator and from etcd, and hold the old pair and every connected node, can go on
  for their own readers. The schedule then gives no ceiling: [792](../bugs/792-cut-off-machines-save-beyond-the-ceiling.md).
- If the coordinator dies with the pair, its successor's count may be a second old, and earlier than every checkpoint that
  is kept. The replay then starts from round 0, or with `--retain` the output waits.
- Under barrier pacing a graph rests short of the ceiling, so after a recovery the doubt lasts until more input comes. Otherwise [the barrier is the ceiling](../bugs/711-barrier-catches-up-for-ever.md).
