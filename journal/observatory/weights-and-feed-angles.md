# The weights and the feed angles of a Measurement Set

**Weights.** A weight was the share of the integration that was good, so sets of 64 and 512 rounds had the same, and SIGMA was about 1 whatever the noise.
EXPOSURE was the interval times the mean weight, so flagging an eighth of the band at each edge took a quarter off the time.

| option | |
|---|---|
| 2 × bandwidth × time, as CASA sets for data that is divided by its autocorrelations | Ours is not so divided. With a gain of 0.5 on one antenna, SIGMA is twice the noise, and stays wrong after calibration. |
| Divide the data by the autocorrelations too | It changes every flux, and undoes `--gains`. |
| 2 × bandwidth × time, over the two inputs' measured powers | Chosen. SIGMA is the noise at any gain. |

It has two costs. The powers are measured on the same samples, so a weighted mean of `n` spectra should be low by about 2/`n`: 1.6% at the shortest integration, and a millionth of the flux at six seconds.
And an antenna with a low gain weighs much until it has been calibrated, as its small noise deserves.

Successive spectra share samples, so they are not independent. The window's overlap with itself gives the noise bandwidth, which is EFFECTIVE_BW: 1.000, 0.990, 0.948 and 0.982 of the spacing for 1, 2, 4 and 16 taps.
On simulated noise, sets of 64 and 512 rounds now have a SIGMA of 0.0227 and 0.0080, and a scatter of 0.0227 and 0.0080.

**Feed angles.** The FEED table always had X to the north, also for `--telescope MWA`, whose X is to the east. Software that believed it got the wrong sign for Q and V.

We could have swapped the products, so that X is always north. Then WSClean alone would give the right signs. But XX would no longer be the feeds named `_x`, gains solved from the set would belong to the other feed,
software that knows the telescope would swap them back, and feeds at 45 degrees cannot be turned before they are calibrated. So the products stay the instrument's, and the table has its angles.
The simulated sky is turned to suit, outside the stage, whose bits are unchanged.

**Tests.** radio/tests/system/correlator/instrument_test.py. CASA itself has not been run on a set.
