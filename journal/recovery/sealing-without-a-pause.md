# Sealing without a pause

A log was also sealed when none of its members had failed: to take a machine in, to widen its code, or to follow its node. A seal takes two writes to etcd,
and the head stops between them. If etcd died just then, a healthy log stayed closed until etcd was back. Nothing was lost.
`tests/sim/logs/etcd_during_a_seal_test.cpp` showed it.

Taking a machine in, widening a code and [draining a member](../bugs/130-drain-stalls-a-log-without-etcd.md) no longer stop the head. **Moving the head still does.**

## What was built

1. The first write names a **successor**: an epoch, and a wider ensemble with the same head. The tail stays open.
2. The head writes every round from its next one, F, to both epochs, and acknowledges only what both have committed. Once all before F is committed, it reports F.
3. The second write ends the old epoch at F, and makes the successor the tail. The head lets go of the old epoch when it hears that.

Whichever write was the last to land, the tail that etcd names has every acknowledged round. So a failure at any step leads to the ordinary seal of one epoch,
and that seal drops a successor that has not become the tail. The seal's rule is unchanged, and so is the model in `model/`, which already lets a head
acknowledge as late as it likes. The model does not cover the steps above; the simulator does.

Four details keep it safe.

- A recovery that finds only the first plan ends the log where the old ensemble does. So a member counts towards a tail's quorum only once it has said that the plan
  on its disk has that epoch as the tail. A successor's members sync records before that, so holding back their writes is no longer enough.
- For the same reason, a seal that takes in unacknowledged rounds of a former successor waits until its members have saved the fence.
- Both epochs' records carry the same commit mark, which is the lesser of the two.
- A process remembers how far it got in a successor too. The next plan that it sees may already have that epoch as the tail, and fenced.

Clients learnt plans only from etcd, and a resting one asks every two seconds. If etcd died after the second write, a reader would have asked for the old epoch for ever.
That held after any seal. A client that is held up, and gets no answer from etcd, now asks the coordinator for the plan.

## Successors and histories

A successor counts as opened by the second write, and not by the first. So a version that has only the first plan has not seen it, and a disk with the second is news to it.
A fence keeps the successor's name until the seal, which numbers the next epoch beyond it. One disk may be away during a recovery, and be on the other side of the second write.

- **It alone has the second plan.** The recovery ends the old epoch beyond F, and the disk has the same rounds in another epoch, which looked like a fork, to clients as well.
  The seal now records its end for the successor too. It does so only if at most one disk is missing, since with two the successor may have acknowledged rounds by itself.
- **It has only the first plan.** The recovery ends the successor, perhaps on the word of old disks. The late disk's records of both epochs are measured against that end.

If such a disk does have rounds beyond the end, both versions may be kept, as two runs, since neither's epochs are known to give all of the other's rounds.
A fork that turns out to have no bytes of its own is then dropped, like any other.

## What it showed

The test file has a pair that becomes a mirror of three, a mirror that becomes coded, and a code that widens, each at five moments after either write. At each, it kills
etcd, the head, a member, the newcomer, or everything with etcd's data. All 150 cases hold. Tests fail if members count without the plan on their disks, or if clients do not ask the coordinator.
A head that acknowledges what the successor lacks is caught by the simulator at seed 294.

| failing seeds | before | after |
|---|---|---|
| plain, 1 to 5,000 | 1 | 1 |
| `--operators`, 1 to 5,000 | 21 | 33 |
| `--operators --shifts`, 1 to 5,000 | 26 | 36 |
| `--operators`, 5,001 to 6,600 | 10 | 6 |

The plain seeds made 2,344 successors the tail. Most failures with operators, before and after, are one invariant of the recovery, which was being rebuilt at the time.
Of the 36, 8 ever named a successor, as did 12 of the first 40 seeds with operators. So the difference looks like chance, but that is not proven.

The first version made a client forget etcd's revision while a read was under way, and so decode an empty answer. The simulator found that at seed 280.

## What it costs

The head sends and the disks take each round twice between the two writes. That is a report period or two, or as long as etcd is away. The old epoch's copies of those
rounds stay until they are trimmed. Folders that are read without a cluster in that state give the rounds before F, and say that there may be more.

A wider ensemble used to put the head beside its node at once. Now the head stays, and follows its node by an ordinary seal after ten calm seconds.

## What is left

- A head that moves has to stop, since two processes must never both take appends.
- If a member of the successor fails, the tail is sealed in the ordinary way.
- Agents get plans from the coordinator, and from etcd only when they are out of touch with it. If such a member alone reads the second write before etcd dies, it
  leaves the old epoch, and counts as a failed member until etcd is back.

## What was weighed, and not built

- **One write, and the head switches by itself** at a round M that a later write records. Nothing is written twice. But rounds are then acknowledged in an epoch that is
  not the plan's tail. A seal would weigh two epochs in turn and need both ensembles, and the recovery, the comparing of histories, trimming and every reader would have
  to know of a tail whose first round is in no plan. With both epochs written, none of them needs to know of a successor.
- **Start the successor at a round that is already committed,** as this page first proposed. The head would have to read those rounds back and send them again.
  Letting the head choose F needs no catching up.
- **Do without these seals.** A pair would stay a pair, and a mirror would never be coded. A head that did not follow its node would send every frame across the network once more, for good.
- **Go on in the old epoch after a while.** The second write may have landed without an answer. Another head could then give the same round another value.
- **Stop the head by a message, and write once,** or choose the end in advance. The head still has to stand at that end until it knows the fate of one write.
- **Open the next epoch without etcd.** The disks would then know more than etcd, and another coordinator could seal the old epoch at another round.
- **Add a member to the open epoch.** It serves only a mirror that goes from two to three, since a code's width fixes its shards.
