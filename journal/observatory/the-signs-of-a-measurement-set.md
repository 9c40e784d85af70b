# The signs of a Measurement Set

The first sets followed the format's definition, in which UVW is antenna 2 less antenna 1. WSClean then puts a source in its place only if the data is conj(x1) x2,
so we wrote that, found that Stokes V came out with the wrong sign, and documented it. The premise was wrong: CASA does not follow the definition, and other software follows CASA.
katdal's note on signs has MeerKAT's choice: voltages go as exp(+iωt), a product is x1 conj(x2), and UVW is antenna 1 less antenna 2.

An image cannot tell the two apart, since both signs are reversed, and all our tests were images. Three things can, and each now has a test on voltages from numpy.

| | before | now |
|---|---|---|
| Solve for gains, give their inverses to `--gains`, correlate again | every phase error is doubled | the calibrator is 1 to within 0.02 on every baseline |
| Move the phase centre, with `w` computed afresh from the antennas' places | the source is gone | it has its flux and no phase |
| A right-handed wave | V = -I | V = I |

The other way out was to keep the sets and conjugate `--gains`. That mends only the first row. The engines' sums are unchanged, so old output gives right sets.
The simulated sky had been made to agree with the wrong V, and was turned round.

**The signs were not enough.** With them put right, moving the centre still left 0.12 radians on an array 800 m across. Our UVW left out aberration, which the delays have,
and so has casacore's. On 5 to 9 km the two differed in `w` by up to 0.61 m, nearly three wavelengths at 1.4 GHz. UVW is now taken along the apparent direction, and they differ by 8 mm.
Debian has no `chgcentre`, so the test does its arithmetic with casacore's measures. Neither it nor CASA has been run on a set.

**The telescope's name.** casacore's summary looks the name up for the array's place, and throws if it is not in the Observatories table. The table has no neutral entry.
A fixed name such as VLA would put most arrays on the wrong continent, so the default is the nearest entry, and `ms` says which and how far off. A name that the user gives is written even if it is unknown,
with a warning, since the table that counts is on the machine that reads the set.

**An earlier wrong guess.** The first image had all four Stokes parameters 2.2 to 2.5% low, and we suspected the simulator. The loss was in CLEAN and its restoring beam, so the test reads the dirty image.
