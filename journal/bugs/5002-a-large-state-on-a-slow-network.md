# 5002: A large state on a slow network is never checkpointed

**Open.** No fix has been tried.

**How it shows.** Among five machines, that of a node with 16 MiB of state and thin links drops from 100 to 20 Mbit/s. The frames still fit, so nobody is relieved. A copy of the state would take 7 s, but none is ever finished, and nothing is trimmed. Status says that checkpoints are not moving.

**Cause,** by reading. A cut that is on its way to its keeper is let go for a newer one, and `CutSchedule` slows to 32 intervals at most. A late keeper's stand-ins share the same slow card. The balancer moves no large state.

**Test.** `LargeState.ANodeThatStaysOnASlowNetworkIsCheckpointed`, which is expected to fail.

**Found by** a trial.
