# Slow is not absent

**The problem.** [The collector](the-collector.md) has one timer for all absences, and a pull was answered only when its read had ended. So a busy disk looked like a dead machine.
After 0.4 s the standby read the same, after 2 s the pull was dropped and repeated, and after 10 s its samples were flagged: bugs 4400, 4406, 4407 and 4408.

## A read outlasts its question

| option | why not, or why |
|---|---|
| Never excuse the head's own machine. | It mends two of the four, and no news comes while the read lasts. |
| Patience that grows, and pulls that shrink. | Two more guesses. A disk that is slower still beats both. |
| A second connection for news. | Twice the connections, and a read is still lost with its own. |
| **Answer every pull within 0.2 s, and say if its read is still under way.** | Chosen. The read has a name, so the next question joins it, over any connection. |

Only the last was built (`agent/sources/lasting_reads`). Bytes count as withheld only if they were offered before the read began, since later ones may have come too late for it.

A disk may also hang. So after `--hold` the other machines are asked for the same bytes, and "still reading" is no sign of life from a machine that the cluster has down.

## A machine is awaited for as long as its backlog

Bug 4702 lost 40 s of samples to a reboot of 20 s.

| who knows the backlog | why not, or why |
|---|---|
| The head, from the machine's last answer. | A lone receiver's machine is the head. |
| The new head, from how far the feed is behind the clock. | After a power cut of an hour it would wait an hour for a machine that has nothing. |
| The coordinator, from its reports. | That may be the same machine too. |
| **The plan.** | Chosen. It has a number of seconds for each machine that holds over 10. |

The number is 1.5 times the backlog, within the bridge. All are written at once, when one has been passed or is three times too long. So a wait of an hour changes the plan about 15 times.

## What it costs

- The array stands for longer when a machine with a backlog dies for good: up to three times that backlog. `forget` ends the wait.
- When the head's disk is slow and the standby's is not, the standby helps only after `--hold`, and not after 0.4 s.
- A machine that has reported nothing since its backlog formed, as after a pause, is still awaited for `--hold`.
