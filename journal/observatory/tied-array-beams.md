# Tied-array beams

**The problem.** A beam was an example plugin with fixed weights. It did not track, knew nothing of scans, and kept engines from dividing time, which 512 inputs need on AVX2.

A beam is formed beside each engine, from the spectra that are there already, so it adds nothing to the corner turn. The other way, filter banks of its own, would reach any place on the sky,
but would double the traffic for each beam; a second run on the same feeds does that for those who need it.

It saves powers, not voltages: 10 MB/s for 40.96 MHz, where complex floats would be 330. A filterbank file needs no more.

A sine and a cosine for each of 512 antennas would take longer than the sum does, which is 1.5 µs a round with AVX-512 and 3.0 with AVX2, on a busy Zen 5. So weights are held for as long as no phase can drift by 0.004 of a turn.
They are a function of the round and the scan alone, and so need no checkpoint.

**The check.** The simulated pulse is the stationary-phase chirp of an impulse, which needs only a square root and so has the same bits everywhere.
blimpy 2.1.4 read a file with one at a dispersion measure of 26.8, due in the first channel at 0.100037 s. A search of what it read found 26.8, at 0.100061 s, with samples of 50 µs.
The test in the repository has a reader of its own, so that it needs no more packages.
