# 2740: a layout's delays were named, and not applied

**Cause.** `delay` was an unknown column. Under a header with units it cost one line on standard error, and the night was correlated with every cable's delay left in.

**Fix.** Delays and rates are columns of the layout. They need a unit in the title, since 12 could be nanoseconds, samples or metres; any other title with `delay` in it is refused.
The filter banks' rings grow to hold them, and `recorrelate` carries them over. Titles used to drop every letter beyond ASCII, which would have read `delay (µs)` as seconds.

**Test.** `radio/tests/system/correlator/layout_delays_test.py`, and `LayoutFile.DelaysAndRatesAreReadInTheirUnitsForOnePolarisationOrBoth`.
