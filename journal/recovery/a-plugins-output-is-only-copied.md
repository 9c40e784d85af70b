# A plugin's output is only copied

## The problem

Output that had lost every copy was computed again into its old segment, whatever stage had made it. A plugin may give other bytes, so its frames were first compared with fingerprints of the first execution.
Those had to outlast the output's own machines, which took two more keepers, partial records, trial runs, an orderly shutdown, and a rule for which replays may leave records.
Eight bugs came of it: [1400](../bugs/1400-recomputation-replaces-saved-rounds.md), [1460](../bugs/1460-erased-output-returns-with-other-bytes.md), 1604, 1660, 1663, 2083, 2084 and [2203](../bugs/2203-replays-records-vouch-for-it.md). Three were still open, and two of those served other bytes as saved ones.
1460 cannot be mended in that design: once every trace is gone, a sound stage and one that has changed look alike.

## The rule

An output that a plugin's frames reach is irreplaceable (`LogLayout::is_irreplaceable`), as a feed is.

- Among five machines or more it is acknowledged on four whole copies of five. So it outlasts any two losses, and goes on after a power cut without any one. At first it had three of four, which [could not](../bugs/2907-plugins-output-waits-after-a-power-cut.md).
- Its tail is never abandoned. If its members cannot show where it ends, it waits for them, or for `seal --output --accept-loss`.
- Restarted members may all have old disks. What status has shown, and any checkpoint on a disk, count against their word, since a checkpoint is saved only after the output before it.
- Lost rounds stay lost. Status prints the `replay` that makes them under a new name.
- A recovery can still find that another version went further. The output then stays closed until those disks bring the rounds back, or the operator gives them up.

A plan that was stored without the mark gets it when its run is next opened, and stops whatever it was computing again. Partial records are no longer wanted, and go as any unwanted record does.

| also considered | why not |
|---|---|
| Replace a round only if a fingerprint matches, and otherwise wait | It keeps the keepers and the partial records, and 2203 was a fingerprint that matched. |
| Erasure-code it, as a feed is | 1.43 times its size on ten machines, against 5. But the seal of an output, its taking back after a recovery and `read --dir` all count whole copies. Worth doing if plugins' outputs become as large as the feeds. |
| Three copies of three | No member could be left out, so every commit would wait for the slowest disk. |
| Let a plugin declare that it is deterministic | The stages that went wrong were all believed to be. |

## What it costs

Among five machines or more, such an output takes 5 times its size in place of 3, and 4 times once its segment is sealed. Its graph stands while too many of its machines are away, where it used to go on after about two seconds; the feeds are logged meanwhile.
After a power cut it waits if two of its five members stay off, or one where it had fewer.
A sound plugin's lost rounds come back only under another name. A third of the simulator's graphs have a node that passes for a plugin's, so both kinds of output stay simulated.
