# What a receiver cannot know

The documents state several losses of live samples as limits. Three of them come in pairs of nights that give a receiver the same packets at the same times, and need opposite answers. No rule can be right about both.

| limit | one night | the other | what decides |
|---|---|---|---|
| A false jump that outlasts its trial is logged where its stamps say. | The stamps were wrong, and have been put right. | They have gone wrong, and will come back after more than `--hold`. | Nothing, before the hold is full. `Packets.AJumpThatLastsIsBelievedAndNoneOfItIsLost` is both nights. |
| A jump ahead of the host's UTC is never taken. | The digitiser's clock has been put right, and the host's is slow. | The digitiser's has gone wrong ([260](../bugs/260-stamps-that-jump-ahead.md)). | A right clock on the host. Flags are preferred to samples at the wrong time. `Packets.StampsThatHaveJumpedAheadOfUtcAreNotBelievedHoweverLongTheyLast` is both. |
| A sender that fits the declaration is taken while the antenna is silent, and costs its samples while both send. | A stranger has the antenna's station. | The antenna has a new address, and the stranger came first. | `--sender`; see [declared streams](declared-streams.md). |

Two more are not questions of knowledge.

**A receiver with no standby takes what it holds along when it dies.** A unicast packet reaches one host, and is never sent again. Until the log has it there is no other copy.

**A dead receiver passes for a silent antenna.** Its samples are gone by then, so the flags lose nothing more. One that is cut off still holds the first `--hold` seconds, and those are lost to the flags if it stays so for longer than `--flag-silent`. To save them the graph would have to wait for ever, which `--flag-silent 0` does.
