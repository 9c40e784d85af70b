# 1971: A `#` in a spreadsheet's cell drops the rest of its row

**How it showed.** With exit code 0, a phase of `#N/A` became 0, a row that began with `#REF!` was left out, and so was a phase after the note `cable #3`.

**Cause.** Every `#` started a comment.

**Fix.** A cell that is a spreadsheet's mark of an error is refused by name. A `#` in a column of notes is text, if the row has all its cells. A comment that a spreadsheet has put in quotes is still a comment.

**Cost.** A line that has a `#` is divided into cells once more. One cell with a mark of an error refuses the whole table, even in a row that nobody needs.

**Test.** `Spellings.ASpreadsheetsHashStartsNoComment`.

**Found by** the fixer of 1694, in reading the code.
