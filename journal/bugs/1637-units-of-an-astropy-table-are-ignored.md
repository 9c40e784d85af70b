# 1637: The units of a table that astropy has saved are ignored

**How it showed.** An ECSV file has a plain header, and above it a line for each column, such as `# - {name: ra, unit: rad, datatype: float64}`. `correlator` takes radians for degrees, and kilometres for metres, and exits 0.

**Promise.** Antennas and sources are where astropy puts them, and what could be read in two ways is refused (docs/correlator.md).

**Cause.** Comments are looked at only if there is no header, and only if one of them names three columns. [1548](1548-units-behind-a-hash-are-ignored.md) is alike.

**Fix.** That of 1548, which holds every comment against how the table was read. Such a file is refused, and the message quotes the line.

**Cost.** Such a table is not converted: the user must save it in degrees and metres. As in [1693](1693-sound-tables-are-refused.md), a harmless comment that names a unit can be refused too.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NoCommentOfALayoutIsReadOrIgnoredUnasked`.

**Found by** a tester of the clients and connectors.
