# Between runs, things go by name

**The problem.** A trial of every way of running again found fifteen wrong answers with exit code 0. In each, a number that means something within one graph (a board, a channel, a round, a line of the layout) was taken into another, or an order was dropped because the new graph could not take it.

**The rule.** Antennas are matched by name, channels by frequency, and a delay by its epoch. What the new graph states wins, and the rest is inherited. What can be neither is refused, with a way out.

| between | what is checked | where |
|---|---|---|
| a guest or a replay, and its feeds | the band, and the antennas of each board | `shared_input.cpp` |
| one recording and the next | that no antenna has another's stream | the same |
| a guest and its predecessor | orders, first values, tuning, schedule and rings | `inherit_orders` |
| a replay and its run | orders, first values and rings | `check_replay` |
| a file of orders and any graph | `hz=` and `epoch=`, which `orders` prints | `order.cpp` |

`orders` and a set's HISTORY begin from `start_calibration`, as the filter bank does, so they cannot disagree with it.

| also considered | why not |
|---|---|
| Refuse every inherited `cancel`, and every order by channel after a retuning | `switch` has no `--after none`, and an order cannot be taken back. One `cancel` would bar a new schedule for ever. So these are carried over where that has one meaning. |
| One line at the head of a printed file, with the run's start and tuning | `operate` reads a line at a time, and users copy lines between files. |
| Move a line's channels to its `hz=` | A user who edits `channels=` and forgets `hz=` would be ignored in silence. |
| Name a board after its first antenna | It would rename the feeds of stored recordings. |
| Refuse every replay without `--control` of a run that has it | Most such runs have had no order. So the orders are read, but only if the graph lacks that feed, a first value or room in its rings. |

**Costs.** A second correlator that begins later than a calibrated one needs `--after`, with or without `--control`. `orders` parses the graph's file once more, to see what it states.

**What is left.** A retuning by part of a channel, or to other channels, is refused while an order by channel lies in the new band. A file written by hand has no `hz=` or `epoch=`, and counts in the graph that it is given to.

**Tests.** `next_run_test.cpp`. Its last test draws orders, layouts, bands and tunings from seeds, and compares the bytes of an heir, and of what `orders` prints for it, with those of a graph that was written with the same values.
