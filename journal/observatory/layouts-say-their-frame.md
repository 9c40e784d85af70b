# A layout says its frame, or is refused

A layout was a name and three numbers, taken for metres east, north and up. Given three MeerKAT dishes in the ITRF, or in degrees, `correlator` exited 0,
and every delay of the night was wrong. Meanwhile the files that observatories really have were refused: CSV, a header, CASA's `.cfg`, pyuvdata's `.csv`.

| option | against it |
|---|---|
| Always demand `--layout-frame` | It breaks every command that follows the manual, and asks what CASA's and pyuvdata's files already say. |
| Work the frame out from the numbers | Latitude and longitude can be in either order. A row of antennas from east to west looks level on the ITRF's axes too. A wrong guess is silent. |
| Take what the file says. Use the numbers only to refuse | A rare true layout needs one option. |

We chose the third. A header, or CASA's `coordsys`, says the frame. The numbers settle it in one case only: all are within 20 km of the Earth's radius, which no local layout is.
A file that says nothing is still east, north and up, unless that would make a huddle far from the site, or stand the array on a slope of over 1 in 4.
Such a test can only cost a refusal, so it may be crude. It missed [an unlabelled file of ITRF offsets whose Z hardly varies](../bugs/1245-itrf-offsets-pass-for-local.md).

**A wrong guess.** We meant to read a header of `x`, `y` and `z` as east, north and up. pyuvdata's `name,number,x,y,z` is offsets from the telescope on the ITRF's axes, while CASA's `LOC` has local `x y z`.
So those titles alone are refused. pyuvdata's five columns are taken as it means them, and the result must then lie level at `--site`, which also catches a wrong site.

**Units in titles** are matched, not converted. `east (km)` and `phase (rad)` are unknown columns, and so are refused.

**No library for angles.** casacore's `MVAngle` reads most spellings, but `tidelock` does not load casacore, and it takes a declination with colons for hours. ERFA only joins parts that are split already.

**Tests.** radio/tests/unit/layout_file_test.cpp, radio/tests/unit/spellings_test.cpp and radio/tests/system/correlator/instrument_test.py.
