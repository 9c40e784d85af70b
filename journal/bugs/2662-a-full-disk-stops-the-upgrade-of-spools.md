# 2662: An agent with an old spool did not start on a full disk

**Promise.** Spools of earlier releases open as they are.

**Cause.** Taking a spool in needs a folder and a file of bookmarks, and threw if it had no room for them. Only the agent frees room.

**Fix.** Such a spool is read where it lies, and moved when there is room. Its pieces get their new names before they lose the old ones.

**No bugs.** Only the last command's samples are logged, since an earlier one may have heard another station (2030); the rest are kept. When disk and memory are both full something must go, and the oldest is dropped and counted. `docs/limits.md` has both.

**Tests.** `AnOldSpoolThatCannotBeMovedIsReadWhereItIsAndMovedLater`, in `tests/unit/linux/streams_test.cpp`.

**Found by** reading the code.
