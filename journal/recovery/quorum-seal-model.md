# Model-checking the quorum log's seal

With pairs, either holder's end bounded what had been acknowledged. With k of n, the end is a count of denials, some of
which may come from old disks, and one that is off by one loses input. So the rule went into spin (`model/`) while its
code was being written, and the model was then rewritten to follow that code. The [model of pairs](log-seal-model.md)
had drifted from its code: it made a fenced holder wait for its writes, and let a fenced head go on committing.

## What the first design lacked

The count itself was right. What was wrong lay around it. All three were found by reading, and then confirmed as
switches with a counterexample each.

1. **Rebuilt records must not move a member's synced end.** A mirror's head is absent, and a torn write has left round 1
   but not round 0 on a restarted member. The seal waits, so the third member copies round 1 as a spare, and its end
   jumps over round 0. The head returns without round 0. Now too few deny it, and a round that was never acknowledged is
   sealed in and reported lost, with no bad disk at all. The end is now frozen at the fence.
2. **"Copy onto w machines, or all that are alive" can mean one.** The survivor of a pair would have shown a round that
   only it had. It takes at least k + 1 shards, or two whole copies.
3. **The copy must count shards, not machines.** A member that returns has the same shard as the helper that stood in
   for it, so four machines had three shards.

## What is promised, exactly

Call a disk that is old or empty, or a record that has decayed, a fault. A machine that is slow or cut off is absent.

- No acknowledged round is cut off while faults <= w - k, however many are absent.
- The seal goes on if the head is left, or if faults + absent <= w - k. When all of the w - k are absent, it may also
  wait if another member has restarted.

So a coded log goes on after losing any two machines at once, or after a power cut from which one does not return. It
may wait after a power cut from which two do not. A mirror of three waits after a power cut from which one does not.
Two old disks and one absent machine would look just like a power cut with one machine gone, but for the
[witnesses](../bugs/586-absent-member-uses-up-a-loss.md). The allowance for old disks could be set four ways:

| allowance | result |
|---|---|
| always w - k | waits for ever after a power cut from which one machine does not return |
| w - k - absent | one old disk and one absent machine cut off a mirror's acknowledged round |
| that, but at least 1 | two old disks and one absent machine cut off a coded round |
| always w - k, with witnesses | holds; chosen |

## What is checked

One epoch, with any number of crashes and torn tails, w - k faults, fences that arrive late or never, stale reports,
any members taken for absent, any earlier commit mark, and a head that runs on after the seal. An acknowledged round
can always be decoded, and lies inside the seal. A round that the seal takes in can be read, and is on enough machines.
The seal waits only as stated above. Every search is complete.

| k, w, n | rounds | stale reports at once | states | time |
|---|---|---|---|---|
| 1, 2, 2 | 3 | all | 366,133 | 4 s |
| 1, 2, 3 | 2 | all | 1,324,440 | 14 s |
| 2, 4, 5 | 1 | 1 | 405,473 | 11 s |
| 2, 4, 5 | 2 | 0 | 2,298,195 | 41 s |
| 2, 4, 5 | 1 | all | 8,800,075 | 217 s, so run by hand and not in CI |

Those figures are from before the witnesses. With two rounds of five shards, the witnesses take their mark in one step.

Sixteen switches each break one rule, and `model/CMakeLists.txt` names the promise that each must break. All of it takes
53 s on two jobs (103 s of CPU). The model of pairs took 144 s (274 s) on the same busy host, just before.

## Keeping it small

The first version had a process for each member, and kept the plan's orders to copy and what each helper had fetched.
Five members and one round took 998,965 states with no stale report. Three changes brought that to 26,246:

- A fenced member may come by any round at any time. That one step covers late writes, torn tails and every copy.
- The coordinator then keeps no state, and a helper exists only in the turn that seals.
- After the seal the disks are forgotten, since only a late acknowledgement can still break a promise.

The members after the head are kept sorted in both versions. Freezing the synced end and allowing holes, to match the
code, then doubled the states for two rounds.

## The code itself

A model can drift, so `tests/unit/coordinator/logs/seal_histories_test.cpp` puts the same promises to the real `choose_end`, for
every mix of ends, holes, decay, and absent, running, restarted, old and empty members.

| k, w, n | rounds | cases |
|---|---|---|
| 1, 2, 2 | 3 | 9,132 |
| 1, 2, 3 | 3 | 281,842 |
| 2, 4, 5 | 2 | 1,886,809 |
| 7, 9, 10 | 1 | 989,520 |

That takes 7 s, and 67 s under ASan. Of eleven faults planted in `seal.cpp` by hand, it caught nine at first. Ignoring
empty disks went unnoticed, since it matters only beyond w - k of them, so the test now allows any number. The last,
not looking for the end at a member's synced end, can only make the seal later, and broke no promise.

## What is not checked

Progress is checked as "the decision is not to wait, and the rounds to copy can be read", not by running the copy to its
end. Also left out: a second epoch, the two whole copies on a shrunken cluster, forced seals, recovery without etcd,
trimming and repair. Those are for the simulator.
