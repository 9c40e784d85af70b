# `verify-stage` in two processes

**The problem.** Every copy of a stage ran in one process, so one that read `getpid()` passed. So did one with a pointer inside a struct in its state, since what it pointed to was still there.

A fork would have caught only the first: it keeps the addresses, and whatever a library drew at loading. So the program starts itself again, and hands over each node's checksums for every round, and its state at half time.
The second process repeats the test, compares, and takes over that state on the way. A node is blamed only while its inputs have been the same, so that one which is downstream of the culprit is not.
It doubles the command's time.
