# A table has one reading

**The problem.** Layouts, schedules and gains were read by guessing. A row with tabs was parsed in up to a dozen ways, and 366 lines of word lists judged whether the English of a comment contradicted the reading.
Twelve bugs came of that, by turns a misreading and a sound file refused ([1548](../bugs/1548-units-behind-a-hash-are-ignored.md), [1693](../bugs/1693-sound-tables-are-refused.md), [2060](../bugs/2060-unit-of-something-else-refuses-a-table.md), [2513](../bugs/2513-a-zone-in-a-comment-is-ignored.md)).

| option | `# in feet` | `# en pieds` | `# surveyed in May` |
|---|---|---|---|
| ignore comments | misread | misread | read |
| lists of words, as before | refused | misread | read |
| refuse any comment | refused | refused | refused, with no way out |
| **no default where there is a comment** | refused | refused | read, once the header has units |

**The rule.** The reader notes whether the file has any text that it does not read. Each kind of table notes whether it took any order, unit or frame by default. Both together are refused.
A header that states a unit wins over a comment that says otherwise, since the comment is never seen.

- A schedule's header must state J2000 too, since `# B1950` moves a field as surely as `# in hours`. Likewise `gain_linear`, for `# in dB`.
- `--layout-frame` does not settle it. People already give that beside files whose comments were checked, and those would then have passed unchecked. `--ignore-notes` has one meaning.
- A line behind a `#` that has only known titles, enough for the widest row, is a header. numpy writes that, and to refuse it would gain nothing.
- A row that is commented out is a comment like any other. To tell it from `# 1 unit 0.3 m` would be to read it.
- Places at the Earth's radius show their own unit and frame.

**One separator.** It is the header's, or else the first row's. More tabs than columns only line cells up, but only if every column then has a value.
`Mark 2→300→40`, which has lost its height, and `Pickmere 100→20→1`, which is sound, are both refused now. That is the price of [1694](../bugs/1694-empty-cell-moves-a-column-under-some-headers.md).

**Spellings.** 205 variants of four sample files, as spreadsheets and people save them, gave no silent misreading. Of those that were refused, a channel of `5.0` and a place of `1.5 m` are now read. A decimal comma is read where it cannot divide thousands.

**Cost.** A file with a harmless comment needs a header or the option, once. A layout's unknown column under a header with units is not applied; `correlator` names it, and refuses it if it is called `delay` or `rate`.
