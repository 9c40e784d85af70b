# An order holds when it says, or is refused

**The problem.** Three bugs labelled one field as another, with exit code 0: `now` was placed in the past ([1922](../bugs/1922-outage-backdates-scan-now.md)), a file of gains put a scan off by 8.8 s ([1923](../bugs/1923-file-of-gains-puts-a-scan-off.md)), and the next correlator forgot all orders ([2512](../bugs/2512-next-correlator-forgets-orders.md)).
The first two had been mended twice each by better guesses.

## `now`

| the logs | `now` is |
|---|---|
| are within a second of the clock, or this `operate` has seen them so | the later of the two |
| are over a week behind, which no receiver bridges | the logs' |
| keep their pace further behind, and no receiver holds a backlog for them | the logs' |
| are up to ten minutes behind, in a run that was submitted before its start | the clock's |
| anything else | refused, until `--now clock` or `--now logs` |

The first design refused all but the first row. It would have broken every rehearsal, since `correlator`'s default start is a fixed date, and the outage that the guide describes.
Keeping pace used to prove that the clock is wrong. It does not behind receivers: an overloaded cluster logs at nearly real time, half a minute late. That case is now refused too.
The third row is still a guess for a sender of your own that holds a backlog and works it off at between 0.5 and 1.5 times real time.

## Files of gains

| option | why not |
|---|---|
| One frame that names the file by its hash | The stages would need the file, so it would have to travel with checkpoints, archives and replays. |
| Four channels in a frame | Still 2 s in the test, and 26 s for the whole array. |
| Always wait for the antennas | A run that is fed only after `operate` returns would wait for ever. |
| **Go in step, or refuse** | Chosen. It costs a recording its long files, which `correlator --gains` takes. |

Thousands of single `correct` lines fill the feed just as well. So the rule is also kept at the other end: a `now` that would hold over 2 s late is refused.

## The next correlator

`submit --after RUN` reads RUN's orders from its latest record and the rest of its control feed, and writes them into the new graph's text as `[[inherited]]`.

- **In the parameters alone,** as a replay has them, they would be missing from an archive, which keeps only the text. Its audit would differ.
- **Through the new control feed** they take a round each, so the first integrations would lack some.
- **With the old run's `order_grid`,** as in a replay, later orders to the new run would be read on the old run's channels. So gains by channel are refused if the channels differ.
- **At first only a run with an earlier end counted as followed.** The promise check submitted the next correlator beside one with no end, and got the first field. Now any later beginning counts.
- **Orders after the submission** are refused by `operate`. To send them to both runs is better, and belongs to a command that makes the whole change-over. It first looked for a successor once a second, which [left a gap](../bugs/2858-order-during-a-submission-is-lost.md).
