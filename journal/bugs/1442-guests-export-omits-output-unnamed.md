# 1442: The export of a whole guest does not name the saved rounds that it leaves out because the host has trimmed their input

**How it showed.** It exits 0 with rounds 5,032 to 8,000 of a guest that has all from 0, and says which it has. But its list of what is `not in it` has only the input beyond the end. Whoever trusts that list and deletes the guest loses rounds that cannot be made again.

**Promise.** docs/archive.md: "If it was asked for all of a run, it names what the archive lacks".

**Cause.** `Export::what_is_left_out` names rounds only if the archive starts at another cut than `first_cuts_due`. That goes by the most trimmed log, which for a guest is the host's feed, however much its outputs keep.

**Fix.** It names all the rounds that an output's log has before the archive's, whatever the reason.

**Cost.** The export of a trimmed run nearly always has that line, for the rounds before its first checkpoint.

**Test.** `tests/system/archives/export_of_a_guest_names_the_output_left_out.py`.

**Found by** a tester of the operator's tools.
