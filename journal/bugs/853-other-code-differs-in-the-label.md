# 853: `audit --other-code` called an upgraded correlator different

**Cause.** The fix of [729](729-other-code-refuses-older-checkpoints.md) kept the layout of the label's state, but not its bytes.

**Fix.** The spare field is used only in a replay that starts late.

**Test.** `EarlierOrders.TheLabelOfAnOlderGraph*`. The audit of a folder made by c29404f was run by hand.

**Found by** an independent tester, who attacked the fix of 729.
