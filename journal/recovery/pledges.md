# Pledges: how a recovery does without a disk

This design was built (e4801d41 and 8d6fd1b4), and undone. In twenty minutes a tester found three wrong answers, a loss and a new wait in it: 1675 to 1678, and 1680.
Two were mended, and the rest only confined to 16 machines or more, which is the observatory's case. The wait that it replaced is the lesser bug.
A second try must cover pins and retentions as well as epochs (1678), count as witnesses only disks that the pledge lists (1680), and be hunted in the simulator at the sizes where it acts.

## The problem

After a power cut that takes etcd, every disk that is heard may be old, and one machine often stays off. The runs then waited for it ([712](../bugs/712-one-absent-disk-holds-a-recovery-up.md)), on 600 machines as on five.
The reason was that any three machines may go on by themselves, and one absent disk and two old ones hide all that three have done ([581](../bugs/581-old-disks-hide-an-epoch-among-five.md)).

## The count

A disk cannot show that it is not old. But at most two are, so whatever four disks knew, a recovery that lacks one still hears. A coded epoch acknowledges nothing until `w` members have its plan, and `w` is at least four.
Only a mirror can be hidden. So the evidence to look for is that no mirror was opened, and it has to be written beforehand.

## The design

A plan's **pledge** says that no feed is mirrored. To withdraw it takes two steps: the plan says that it is no longer given, and it binds until four disks have saved that plan.
A recovery whose latest plan has it given therefore knows every epoch. A model in those commits checked that, and that three disks would not do.

Three machines are promised to go on if they have the input. Among five or six they do, since `k` is 2 or 3. So the pledge is given only while `k` is 4 or more, and only among 16 machines or more. Three racks allow no `k` above 3, however many machines they have, so they get no pledge.

The tail's end must be shown too. A power cut under load leaves a last batch on some members: with ten, if six of the nine that are heard have it, it can be neither read nor denied. [Marks](../bugs/586-absent-member-uses-up-a-loss.md) settle that,
but were not used after a recovery, since etcd may have lost a seal that took unmarked rounds in. Under a pledge such a seal ends only once four disks know that the tail is closed. A tail that every heard disk has open was then never sealed, and its marks count.

The same record lists the agents that only coordinate ([761](../bugs/761-absent-coordinators-bar-every-run.md)). They get no feed until one other disk knows that they may.

Outputs are not pledged. One that may have hidden epochs is made again as far as the proven input goes, as before.

## What it costs

- If seven or more of those machines become three at once, the feeds wait for a fourth ([1676](../bugs/1676-feed-of-seven-waits-for-a-fourth.md)). Before, a feed whose head was among the three went on logging, though the graph could read no coded round from the disks.
  Disks that are too full for a plan do not count among the four.
- A seal without the head waits for four disks to save the plan that closed the tail. They begin to when they fence it. No frame's path has changed.
- The plan and each tail have a field more, at their ends. A plan of an earlier release has no pledge, and gets one when it is next steered.

## What was tried

| way | what became of it |
|---|---|
| Pledge for runs that have ended too. | Built first. `AnyTwoHistories` failed in 6 seeds: three of seven machines may resume a stopped run. It would also have gained little, since such a run loses no samples, and its outputs stay in doubt. |
| Go by the count of machines, and not by `k`. | Built first. In seed 215 of `--sources`, three of eleven machines in three racks were left, and waited for a fourth, though `k` was 3. |
| Pledge from seven machines up, and keep it for 3 s on fewer. | Built first. Two of 2,000 seeds were left with three of seven, and so was a tester. |
| Let `forget` release it. | Built first, and it gave wrong answers when the forgotten disks returned (1675, 1677). |
| Pledge from five machines up. | Two failures at once would stop a feed on five, which the promises forbid, and the test of [300](../bugs/300-two-old-disks-and-a-slow-boot.md) begins so. |
| Go by the tail's width, with no record. | A tail can be left for an epoch that no disk saves, and that one for a mirror. |
| Note in the plan which rounds a seal takes in. | It is exact, but adds a write to etcd to every change of head. As it is, a tail that was being sealed when the power failed gets no help from its marks. |

## What it does not cover

A machine that no heard disk has heard of is in nobody's count, as before. Two absent disks still bar a run: a pledge of `w` disks would allow for `w` − 3, but the promises say that two bar it.
