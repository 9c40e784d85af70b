# Checking a campaign's bytes

## The problem

`bench/campaign check` said WRONG BYTES of every trial of the correlator. It swaps each `input` node for a stage that plays the antennas' noise,
and every frame of a `label` has a checksum of the graph's stages, so four bytes of each frame differed. No test ran a trial.

The check also took one core: 128 antennas for five minutes would have been hours. Its other way, `--by run`, used all cores, but through the runtime that was being checked.

## The choice

- **The label.** Leaving those four bytes out of the digests would have left them unchecked. The check now takes them from one round of the true graph.
  A test runs a trial of two antennas, and sees it pass, and fail for other noise. With the earlier check it fails.
- **The cores.** No frame is read sooner than the shortest delay after it is written, so for that many rounds the nodes are independent. `reference --threads` steps up to
  512 rounds at once, and deals the nodes to threads. It is the same code as with one, and has no rings, credits or clocks. `--by run` is gone.

`correlator --inputs 32 --machines 38 --simulate`, 8,000 rounds, on four cores of a busy host, in turn: 6.4, 6.3 and 7.8 s with one thread, and 3.8, 2.5 and 2.4 s with four. The bytes were the same.

A trial now sends each antenna from the machine that logs it, as an observatory does, and counts no loopback traffic as the network's.

## The whole array

Its links hold 63 GB of frames at their delays, it has three outputs, and `reference` printed one. Three minutes of it would have taken a day of one core.

- **Nodes lag.** With threads, each node now runs as far behind the outputs as its links allow, so a link holds two steps and not its delay. The first rounds, which see only zeros, cost next to nothing.
- **`--output` can be repeated,** so one pass serves all three.
- **Steps of several rounds,** for stages that take them. Round by round, each of 131,072 thin links was a cache miss at both ends, and a round took about 10 ms of a busy host's cores.

Without threads it still goes round by round with no lag, and a test compares the two on random graphs with cycles.
