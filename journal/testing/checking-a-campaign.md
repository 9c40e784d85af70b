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
