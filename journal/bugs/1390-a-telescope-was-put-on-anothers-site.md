# 1390: a telescope was put on another's site

**How it showed.** `correlator --telescope MeerKAT`, with no `--site`, had the delays of an array in the Murchison.

**Cause.** The name went only into the Measurement Set.

**Fix.** Any telescope but the MWA needs `--site`, or a layout that gives one, unless it is simulated. To look the name up would not do: casacore's place for MeerKAT is 3 km from the middle of its core, and a layout's origin can be anywhere.

**Cost.** Such a command must be given its site.

**Test.** `radio/tests/system/correlator/plain_options_test.py`.

**Found by** the review that listed the known bugs at 5a247431.
