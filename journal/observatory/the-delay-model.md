# The delay model: a table of the Earth, not of the antennas

The first correlator turned the Earth about a fixed pole. Its numpy twin did the same, so the two agreed, and a real source came out 533 arcseconds from its place.
The twin now takes its geometry from astropy. An audit needs the same bits years later, so no stage may call ERFA or libm. Something has to be frozen.

| what to freeze | for | against |
|---|---|---|
| A delay polynomial for each antenna, source and two minutes, as VLBI correlators do | Any physics fits. | 512 antennas for 12 hours is 184,000 polynomials, and every new scan would have to log its own. |
| Each field's apparent place | Small. | Each order needs ERFA and has a time after which it is stale, and the simulated sky needs one for each source. |
| **The pole's X, Y and s, and the Earth's velocity, every 12 hours** | 90 numbers for a week, whatever the array or the schedule. A scan is a right ascension and a declination. | The stage does the rotation and the aberration itself, in some 40 lines. |

Only the last was built. With UT1 - UTC of -0.7 s and the pole at (0.3, 0.5) arcseconds, a source that astropy places is off by 0.009, 0.006 and 0.007 arcseconds on three
baselines of 30 to 42 km. The bending of light, which we leave out, is of that size. Past the table's end data is flagged, not extrapolated.

**UVW was at first the baseline on the J2000 axes, without aberration.** casacore's own differed from it by 0.05 to 0.09 m a km in six random skies.
So `w` was not quite the delay that was applied, which surprised one of our tests by 5 cm in 300 m. That was [a mistake](the-signs-of-a-measurement-set.md).

**The table is in the graph once.** Repeating it for each node would be a megabyte of TOML, and the copies could disagree. Hence `[defaults.params]`.

**Lags stayed as parameters**, though the runtime could work them out. A delay is part of the result, and a graph that says `lag = 96` and is checked shows that to its reader.
The check belongs to the graph file and not to the correlator, so a user's stage gets it too.

**Scans begin with integrations.** The filter banks and the `label` stage each run the same schedule on the same control frames, so nothing has to travel with the spectra,
and the output says which scan came to pass even if the log of orders has been trimmed.
