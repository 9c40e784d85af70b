# Checkpoints of a stage that has threads

**The problem.** A state of more than 2 MiB was saved by a forked copy of the node, and a copy has only the thread that
forked. `tests/support/stages/threaded_stage.cpp` has a worker that keeps changing 4 MB and changing it back, and guards that in two
ordinary ways. Both went wrong at the first try.

| `state()` | in the copy | what was seen |
|---|---|---|
| takes the worker's mutex | The mutex is held, by nobody. | No checkpoint in 20 s, and no error. |
| stops and joins the worker | The join returns at once, with the work half done. | A torn checkpoint. After a rewind the run failed, and blamed the stage as "not deterministic". |

**Options.**

- *Fork inside `state()`, once for each large field,* with a child that only writes that field out. It would be right, and
  would not stall. But a state of many fields forks many times, and the parts have to be joined and summed by yet another
  process. Not built.
- *Let a stage declare that it has threads.* An author does not always know: OpenBLAS starts some when it is loaded.
- *Look.* If the process has a second thread, the node saves the state itself, and its rounds wait. Chosen.

**The price,** by `bench/large_state.py`: 200 MB, one run each, at a load of about 70 on 32 cores. The second row had one
idle thread put into each node.

| | longest stall of the node | between saved outputs |
|---|---|---|
| no threads: a copy saves it | 7 ms | 115 ms |
| threads: the node saves it | 212 ms | 200 ms |

So it is about a millisecond for each megabyte, at each checkpoint.

**A stage that does not guard its state at all** cannot be saved whole by anyone, so the node tries to notice, and fails the
run. At first it summed each field before and after copying it. In 4 runs of 12 that never fired. The guess was that the
worker shared the node's core and did not run during a copy, but a sleep before the second sum left it at 4 of 12. Those
runs had in fact taken one checkpoint and no more: the two sums had agreed, the bytes copied between them had not, and
so the snapshot never got its second copy. Now the sum is of the copy, and the field is compared with that: 36 runs of 36
failed with the remedy, 12 of them on one core. It remains a net, and not a proof.
