# What checking the correlator against theory found

Agreement with a numpy correlator fed the same samples held from the first run: 0.98 to 1.00 of the predicted rounding error. But that numpy code
made the same choices that we had, so it could not see a wrong one. Comparing with the sky that was put in found two things.

**The delay was computed for the wrong moment.** With a 32 kHz band at 1.4 GHz, visibilities missed the theory by 1.52 times the thermal noise, where 1.5 is allowed.
The filter bank holds every antenna back by a thousand samples, but computed the geometry for the round's arrival. We had noticed, and thought it negligible:
it is 25 µs at 41 MHz. At 32 kHz it is 31 ms, and the Earth has turned. It now uses the time at which the middle of its window was sampled.

**Fluxes came out 6 to 9% low, with ratios off by 3%.** Imaging only the middle 48 of 64 channels gave 0.19996 for a source of 0.2, and a sixth of the residual.
We blamed the simulator's 16-tap fractional delay, which fades the band's edges by a different amount for each antenna, and gave it a proper
band limit so that all antennas had one bandpass. That was worse: ratios off by 7%, and a source 1.2 pixels out. So unequal antennas were not the trouble.
What fits both results is the bandpass itself, since CLEAN assumes a flat spectrum. Real receivers have one too, and astronomers flag the edges, so the band limit went and
`ms --flag-edges` came. Fluxes are then within 1.2%.

**VDIF.** The decoder matches a separate numpy decoding of all 8 threads of a VLBA recording and both channels of an MWA one, and refuses a damaged DRAO
one at byte 0. But the MWA samples crowded at both ends of the range: root mean square 102 as offset binary, 34 as two's complement. The file does not follow
the standard and no header says so, hence `--twos-complement`.

**casacore 3.5 does not compile as C++20** (it uses members of `std::allocator` that were removed), so one file is C++17, behind plain structs.
It also brings the libraries loaded from 10 to 57, which is why `tidelock-ms` is a program of its own.
