# Sealing without a pause

**This is an open fault.** A log is also sealed when none of its members has failed: to take a machine in, to widen its code, or to follow its node.
A seal takes two writes to etcd, and the head stops between them. If etcd dies just then, a healthy log stays closed until etcd is back. Nothing is lost.
`tests/sim/etcd_during_a_seal_test.cpp` has it, as a disabled test that fails.

## What does not cure it

None of these was built.

- **Go on in the old epoch after a while.** The second write may have landed without an answer. Another head could then give the same round another value.
- **Stop the head by a message, and write once,** or choose the end in advance. The head still has to stand at that end until it knows the fate of one write.
- **Open the next epoch without etcd.** The disks would then know more than etcd, and another coordinator could seal the old epoch at another round.
- **Wait for calm,** as a head that follows its node does. That makes it rarer, but leaves a log short of members for longer.
- **Add a member to the open epoch.** It serves only a mirror that goes from two to three, since a code's width fixes its shards.

## What should

Never stop the head, and let both plans be true at once.

1. The first write names a successor: an epoch, an ensemble with the same head, and a first round that is already committed. The old epoch stays open.
2. The head sends every round from there to both ensembles. Once the new one has caught up, it acknowledges only what both have committed, and reports that.
3. The second write ends the old epoch at that first round, and makes the successor the tail.

Whichever write was the last to land, the tail that etcd names has every acknowledged round, so a seal after a failure still weighs one epoch.

It needs a head with two quorums, a member with two roles, and a model in Promela. A recovery must also still be able to prove where the log ends, so the head may leave the old ensemble only once
its members have the second plan on disk. To move the head takes more again. That is a change to the core of the log, and should not be made together with one to the identity of epochs.
