# Turning the fringe for every spectrum

The filter bank set one phase for a round's 16 spectra. With 128 channels in 40.96 MHz a round lasts 50 µs, and that is plenty. With channels of 1 kHz it lasts 16 ms,
in which a fringe at 22 GHz on 6 km turns half way round. Voltages made with astropy's geometry came out with 0.65 of their flux there, and 0.47 at 1.4 GHz on 30 km with channels of 250 Hz, at full weight.
Our own tests had short baselines, and both the simulated sky and the numpy twin also held the phase for a round.

| option | for | against |
|---|---|---|
| Turn each sample before the filter | No loss at any rate. | A complex product for each of 19 × channels samples, in a kernel that reads bytes; real voltages would become complex. Not built. |
| A gain for each channel and spectrum, from a table | Plain. | Sixteen times the scalar work of setting gains. Not built. |
| **One more factor in the kernel, with a lane for each spectrum** | Two complex products for each channel. Lanes never meet, so all kernels agree. | What turns within one spectrum is still lost. |

The factor goes from channel to channel by a recurrence, so each has the rate of its own frequency. It is left out while the fringe turns less than a thousandth of a turn in a round.
So ordinary arrays pay nothing, and their output has the same bytes as before: checked on 8 inputs within 8 km at 1.4 GHz.

The least of 160 timings on a busy host, in µs for a 4 KB frame:

| | before | now | now, with a fast fringe |
|---|---|---|---|
| `filter_bank`, AVX-512 | 3.85 | 3.78 | 4.15 |
| `filter_bank`, AVX2 | 5.33 | 5.24 | 5.69 |
| `sky`, AVX-512 | 8.77 | 9.66 | |
| `sky`, AVX2 | 15.0 | 16.0 | |

The two cases above now keep 0.998 and 0.996. What is left follows from the window: a fringe shifts one antenna's signal in frequency against the other's, and the loss is 1 less the Fourier transform
of the window's square at that shift. `correlator` works that out for the longest baseline and refuses more than 2%. Just under the limit the simulated sky keeps 0.982.

**The sky** now turns the phase with every sample, whatever the rate, and takes the rate from two positions of the Earth where the filter bank has a formula. That is what it pays 7 to 10% for.

**Found on the way.** The part of a delay that is under a sample is also made up for only in the middle of each channel. With 24 antennas the worst baseline kept 0.919 with 4 channels, 0.974 with 8 and 0.990 with 16,
and the mean 0.985, 0.991 and 0.997. Curing it needs a window that moves with the delay. So few channels are used for trials, where a refusal would only be in the way, so they bring a warning with the figure.
