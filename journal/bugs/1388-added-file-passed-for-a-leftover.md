# 1388: a file that was added to an archive passed for a leftover

**How it showed.** `audit` said `identical` of an archive with a file `checkpoints/1-a` that nobody had signed.

**Cause.** An export can leave unlisted bundles behind, and any name of that form was excused.

**Fix.** A bundle is excused only if its name has the start of its own hash. Sound archives have such files, and drafts in `unfinished/`, so those cannot be refused. No command reads either.

**Cost.** Each unlisted bundle is read whole and hashed when an archive is checked. A file that is named for its own hash, or like a draft, is still excused.

**Test.** `tests/system/archives/file_named_like_a_checkpoint_is_refused.py`.

**Found by** the review that listed the known bugs at 5a247431.
