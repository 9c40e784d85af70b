# Going over to the next run

## The problem

A recording began at round 0, so other antennas meant a new `--start`, a gap, and orders that were lost. And a feed whose end could not be shown ([712](../bugs/712-one-absent-disk-holds-a-recovery-up.md), [793](../bugs/793-feed-waits-after-a-power-cut.md)) kept its samples in the receivers until they had no room.

## The rule

No run is changed. The next begins beside it, counts its rounds from the same `start`, and only then does the old one end. A recording got one option, its first round; the rest is a client that gives ordinary submissions and stops, each of which may be repeated.

| decision | also considered | why not |
|---|---|---|
| The next recording begins at the present round, whenever the switch is. | At the named time, less a lead. | Its receivers could then not be shown to hear before the old one is given its end. |
| It checks that the next recording hears. | Giving it the old one's machines. | That proves nothing of a changed command, and equal jobs on one machine share a stream anyway. |
| An old guest gets its end by a submission, which costs it a rewind. | An end that needs none. | The nodes would have to learn it while they run, to save a fraction of a second, once. |
| The command keeps no state. | A record of the switch in etcd. | Each step shows in the runs themselves. |
| Feeds that all wait are taken over from the shortest one's end. | From the longest. | The samples between the two would be in neither log. |
| A guest with several hosts; feeds that begin and end within a run. | | Every cut, trim, status and archive would need the exception, and neither frees a run that waits. |

## Wrong guesses

Ending the old guest at the named time looked enough, since a guest has the integrations that begin in its span. With a longer integration after the switch, up to one of those was then in neither. It now ends where the next one's first begins.

The present round was first that of the longest feed. That is the control feed, which runs ahead of the antennas.

## What is not done

The switch is not in the simulator, since it is a blocking client. `radio/tests/system/packets/week_loses_no_sample.py` kills it at one moment only.
If some feeds wait and others do not, the samples that waited stay with the old run's receivers until its end is shown.
