# 941: `export` wrote outside the archive, through a link

The agents' user may write in an unfinished archive. It made `code` a link to a closed folder of the exporter's, and `export` replaced a file there.

**Cause.** The fix of 401 checked only names. Files were then made and renamed by their paths, and so were the export's notes.

**Fix.** Each folder within the archive is opened from the one above it, refusing links, and files are made and renamed in those.

**Cost.** A part of an unfinished archive cannot be moved to another place and linked to. The archive's own folder may still be a link.

**Test.** `tests/system/security/export_does_not_write_through_a_link.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 401.
