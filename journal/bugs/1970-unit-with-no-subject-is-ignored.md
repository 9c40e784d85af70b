# 1970: A comment such as `# in feet` is ignored

**How it showed.** Under `# in feet`, `# in radians` or `# B1950`, the values passed for metres, degrees or J2000, with exit code 0. Under `# dec ra` the angles were swapped.

**Cause.** A unit counted only if its comment also named a column, or had a word such as `positions`. A list of columns needed three titles.

**Fix.** The burden is turned round: a unit is the table's unless its clause is about something else, such as cables or errors. Two titles with no other words are a list.

**Cost.** `# trenches in feet` must be reworded. A comment at the end of a row is still passed over.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NoCommentOfALayoutIsReadOrIgnoredUnasked`.

**Found by** a review of the fixes to the inputs.
