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

The command once decided by itself that a feed waits: if one was closed for five seconds, it stopped the old runs at once. A slow failover looks the same, and with a time an hour ahead that was an hour of results.
Only `--give-up` allows that now, and status prints it. Otherwise the command waits, and says for which feed.

The old recording was stopped once its longest feed had reached the time. An antenna that lagged, and that no guest read, then lacked its last samples. Every feed that the cluster supplies must now get there, unless it is silent.

## Proving the handover

Trials then found that the command still excused too much: a feed with no source in the next graph, and any antenna that had dropped out for a second. `src/client/seam.hpp` now has one rule for each feed, which is asked before the guests start and again before the stop.
The old recording must have it up to the seam, and the next must have logged a sample beyond. An antenna is excused only while it is silent, and has given the old recording no sample since the command began.

The evidence is a frame that has been read. Subtracting status's count of flags from its count of rounds looked cheaper, but any member of a log reports the rounds and only the head the flags, so a dead antenna would seem to have samples now and then.
It costs about three frames of each feed, and one in each look for a feed that has only flags.

Every wait ends once nothing has moved for `--wait`. Until the time of the switch has come, the clock counts as movement, since the digitisers may be off.

## In the simulator

The command is a blocking client, and as a state machine it would be twice as long. So it is written against a console (`client/switch`), whose calls run the simulated world until they are answered, or until the command is killed.
`tidelock_sim --upgrades` strikes once at any moment, kills the command at another, and compares every byte of both recordings and both guests. The correlator's integrations and orders are not in it; `radio/tests/system/packets/week_loses_no_sample.py` has those.

## What is not done

Of its twelve planted bugs, eight have been seen caught. "An agent of the old release serves" was missed in 75 seeds, and "take a slow failover for a feed that waits" in 15. The two in headers have no record.
An old guest that passes the seam before it has been told its end has those integrations too. That takes an interruption, or a next guest that needs over ten seconds to start.
