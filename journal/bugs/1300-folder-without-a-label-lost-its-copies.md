# 1300: A folder that had lost its label was taken by any machine

**Found by** a review of the stated limits. With its `label` deleted or doubly damaged, a folder became a new disk of whoever started on it. Under a wrong name its rounds
were then none of that machine's business, and were deleted.

**Cause.** Only the label said whose the folder was.

**Fix.** Each plan file says so too. An agent that finds no label reads those first, and refuses another machine's folder with the usual message. Under its own name it is still a new disk,
since nothing shows how much else it has lost. A second file beside the label would have been deleted along with it.

**Cost.** A name in each plan file. To give a folder to another machine, empty it. A folder of an earlier release is protected once any run has been opened on it.

**Test.** `FoldersWithoutLabels` in tests/sim/logs/lost_label_test.cpp.
