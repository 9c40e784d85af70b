# 2907: After a power cut a plugin's output waited for one machine that stayed off

Among five machines or more, a plugin's output had four whole copies, and was saved on three. If all four holders restarted and one stayed off, it stayed closed, and the graph, its checkpoints and trimming waited while the disks filled.
0327ea23 went on, since it made the last rounds again in place, and so [could change saved ones](1460-erased-output-returns-with-other-bytes.md).

**Cause.** That of [793](793-feed-waits-after-a-power-cut.md). These two nights leave the same three disks, etcd and checkpoints:

1. The power failed after round `r`.
2. The absent holder and two others saved more, and a reader had it. The fourth lagged, and those two are back with old disks.

To go on is right in the first. In the second it gives saved rounds other bytes, while a sound copy of them exists. So no rule for the seal can help four copies that are saved on three.

**Fix.** It has five copies, and is saved on four. The seal allows for two old disks, as before, and not for `w` − `k` = 3: `Code::losses()` is now at most 2.

## Why that is safe, and goes on

A saved round may be lacking on `n` − `w` laggards, and on `f` disks that are old or empty. So `n` − `w` + `f` + 1 denials rule a round out. To get them with `a` members away takes `n` − `a` ≥ `n` − `w` + `f` + 1, or `w` ≥ `f` + `a` + 1.
With `f` = 2 and `a` = 1, `w` is 4. Never to wait for the slowest makes `n` 5. Nothing smaller will do.

Of the four that are heard, either all lack a round, and it was never saved; or one has it, and as a whole copy it can be taken in. There is no third case, so no marks are needed, as they are for shards.

A seal that takes rounds in first brings them onto four machines, where four have room. Three would outlast two losses, but etcd may lose that seal, and the members are then heard again: two old disks and the two that never had the rounds would deny them.

| also considered | why not |
|---|---|
| Five copies, with the three old disks that `w` − `k` allows for | It needs five denials, so it waits for one absent member just as four copies did. |
| The marks that let a coded feed go on ([586](586-absent-member-uses-up-a-loss.md)) | They are synced by `w` members. A coded feed has at least four, and one outlasts two old disks and an absent one. With four copies they are the very three that hide the rounds. |
| Count the absent one as one of the two losses | That was [709](709-four-whole-copies-end-short.md). Tried again: the second night's saved rounds were replaced. It is what `forget` does, on the operator's word. |
| Make the rounds again, and compare when the machine is back | Readers have had both by then. |
| Four copies, saved on all four | Every commit waits for the slowest disk. |
| Erasure-code it | Safe too, and smaller, but [more work](../recovery/a-plugins-output-is-only-copied.md). |
| Keep all five copies of a sealed segment | Its end is agreed, so the fifth does nothing. With four, the loss of a member leaves nothing to repair. |

## What it costs

| | three of four | four of five |
|---|---|---|
| disk, times its size | 4 | 5, and 4 once the segment is sealed |
| what the head sends, times its size | 3 | 4 |
| members that may be slow or lost with no pause | 1 | 1, but there is one more to fail |
| members that may be away, the head among them, if the others keep running | 2 | 3 |
| goes on after a power cut with members away | none | 1; 2 after one `forget` |
| most in a rack | 2 | 2 |

It has five only where a feed would be coded: five machines must take work and have room, with at most two of them in a rack. Otherwise it has three or four as before, and **still waits** for one that stays off after a power cut, as a feed then does.
So do a cluster of five that already had one machine down, and three racks of which two have one machine.

Nothing that is stored has changed, since every epoch names its code. An open tail of four copies gets a successor of five, as whenever more machines are at hand.

**Tests.** `PluginsOutput/AmongSoMany.AfterAPowerCutItGoesOnThoughAHolderStaysOff` is the first night, and `PluginsOutput.TwoOldDisksAndALaggardDoNotHideWhatAnAbsentHolderSaved` the second.
`SealHistories` puts every history of two rounds before the seal, and the model checks every order of events for one round.

**Found by** the promise check (`absent`, seed 247300).
