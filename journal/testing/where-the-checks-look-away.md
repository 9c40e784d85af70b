# Where the checks look away

**The problem.** At 5a247431 the simulator and the checkers excused a number of outcomes, and six commits had made a check looser. An excuse that no promise allows hides a bug.
Each was read against [the promises](../../docs/promises.md) and [the limits](../../docs/limits.md).

## Excuses that are gone, or narrower

| excuse | now |
|---|---|
| The simulator's disks kept no reserve, no host of guests had two histories, and agents skipped the wait for a pulse. | All three were gone already: 507422f0, `--split`, and [442](../bugs/442-sick-machines-found-late.md). |
| Once etcd had been lost, every later audit or replay might fail. | Only one that met the loss may, or that was planned before every disk had been heard. |
| A wait for an absent disk was excused if an agent said that it had not caught up. An agent that never said so would have passed. | Every agent must have said so by the end of a trial. |
| `ReplaceTheEarlierPlansInTheirOwnFolder` passed without its fix, since the folder was freed before it was read. | A second case loses etcd too. It fails without the fix. |

## Excuses that stay

| where | excuse | what allows it |
|---|---|---|
| `sim/hunt/aftermath.cpp` | The operator forgets machines when two of five or more are left, or one rack of three. | Promise 5: no round could survive two more losses, so none may be acknowledged. |
| the same | The operator seals a feed that has had more faults than its code allows for, or three whole copies of which one is gone and two have restarted. No confirmed round may be lost by it. | Progress needs machines that can show where each feed ends. [These cannot](../recovery/one-absent-mirror.md). |
| the same | The operator forgets an absent member if too many others have lost both files of marks. | The same: [860](../bugs/860-damaged-marks-hold-a-coded-feed-up.md). The drives' own bytes must show the damage. |
| the same | The operator forgets an absent member of four whole copies. | Only the limits. It is bug [793](../bugs/793-feed-waits-after-a-power-cut.md), and should go with it. |
| `sim/operators/traffic.cpp` | A reader may end short while a machine that knows no better follows an old etcd. | The promises assume that etcd keeps what it has acknowledged, or that some machine remembers better. |
| `sim/operators/amnesia.cpp`, `checker/promises/faults.py` | Runs may wait after a recovery with restarts and one absent machine. | Only the limits. It is bug [712](../bugs/712-one-absent-disk-holds-a-recovery-up.md), and should go with it. |
| `checker/promises/faults.py` | Runs may wait while three machines are off at once. | Promise 5 covers two. More "may cost time, but no round", and the rounds are checked. |
| the checkers | Disks are harmed only from a clean status. | It keeps the faults within promise 5, so that no loss is ever excused. The simulator harms disks during repairs. |

Some things are still not checked. The checkers judge no science, no security and no older archive; the system tests do. Confined recovery has the simulator's `--confined`, and no model.
`ManyRuns.DISABLED_NorDoAThousandOf512Feeds` and `third_copy_keeps_up_with_a_fast_run.py` run only on request, for their size. `checker/PROMISES.md` lists the rest.

## The six commits

| commit | what became looser | verdict |
|---|---|---|
| 2a978f6f | The test that only the coordinator is dialled stopped watching for its first 10 s. | It watches them again. The old demand was wrong for one lane only: the first records go to machines that have had no snapshot from the sender, which takes four dials. |
| 6876fd75 | The judge of racks skipped an epoch that was chosen in the write that brought a third rack back. | No coordinator could meet the old demand. Now every log that is open at that moment must be spread, or on its way out, in that coordinator's next write. That also covers older epochs, which were never judged. |
| 41f6ca21 | The disks of `full_disks` grew without bound, so wasted room went unseen. | A disk grows only while over half of what it holds is logs. In a run of 38 s, 72 MB of 416 were not. |
| 4d40e76b | `two_histories` adds a machine. `empty_mounts` seals a feed. A seal may be refused as needless. | The old demands were wrong: input from two machines of six, and progress after the loss of two disks of three, both go against promise 5. The seal must lose nothing, and a feed that needs none must still go on. |
| 2726f3ef | The tests of [928](../bugs/928-two-of-five-take-no-input.md) and [812](../bugs/812-unmounted-disk-brings-a-fork.md) were turned round. The simulator's operator forgets a machine for damaged marks, and deletes late forks. | The first demanded what promise 5 forbids, and the second what the test of 748 does, from the same disks. The excuse for marks has since shrunk to both files. A late fork is judged as an early one is. |
| 1f0a2e73 | The test of [839](../bugs/839-unheard-sender-passes-for-the-antenna.md) no longer demands that a capture from another address is refused. | The old demand was wrong: a digitiser with a new address [gives the same bytes](../observatory/what-a-receiver-cannot-know.md), and must be logged. With `--sender` the stranger is refused, and the test demands that. |

Our first rule for racks failed two seeds of 2,000. In both, a successor had been chosen among two racks, and became the tail in the next write. So a log is judged once its successor has had its turn.

## Two failures that were the simulator's own

**Seed 3101000308, at 5a247431.** A last read of a feed exited 1. Three machines were gone for good, two were left of five or more in service, and both had just restarted. The feed was right to wait, and the operator should have forgotten the others.
But input had been destroyed on purpose, so the judge did not wait for the run to end, and it took the logs for open from a plan that lacked the last faults. It now waits until the plan has them. `TwoOfFive.TakeInNoRoundsThatOnlyTheyHave` is that wait without a seed.

**`Policy.ASendersOwnMachineLosesItsWorkIfItsCardIsTheSlowOne`** failed on 10 seeds of 60, with a sender up to 14 s behind. The right machine had lost its work in each.
The simulated card fixed a packet's share when it was queued, so a deep queue stayed slow long after the other connections had closed. A packet now gets its share when its turn comes. All ten pass, with the test's limits unchanged.
`SimNetwork.AQueueGetsAllOfASlowCardOnceTheOthersAreDone` holds the card to its speed from both sides.

The other seeds showed bugs [1985](../bugs/1985-old-etcd-deletes-a-fork.md), [1986](../bugs/1986-overtaken-replay-is-accepted.md), [1987](../bugs/1987-sound-machine-blamed-for-a-silent-one.md), [1988](../bugs/1988-reports-pile-up-in-the-kernel.md) and [1989](../bugs/1989-read-waits-for-output-whose-input-is-lost.md).
