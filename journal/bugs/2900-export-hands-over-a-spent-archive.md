# 2900: `export --follow` handed over what was left of an archive

**Kind.** Loss. It was in no release.

**Cause.** An archive counted as written if it had a manifest. A command such as `tar … && rm -r`, interrupted in its `rm`, was given the remains again, and wrote them over its good copy. The span was then released.

**Fix.** An archive that has not just been written is read through first, and written again unless it is whole. Each try of a failing command now costs that reading.

**Test.** `export_given_again_loses_nothing.py`.
