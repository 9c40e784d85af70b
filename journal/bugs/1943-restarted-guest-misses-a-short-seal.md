# 1943: After a restart, a guest misses that its host was sealed short

**How it showed.** A guest has saved output up to round 2,032. After a power cut its host is sealed at 1,000 with `--accept-loss`, and is fed other bytes. The guest goes on, until it fails as "not deterministic". Its audit says `different`, and names a built-in stage.

**Promise.** A guest fails if its host has less input than it has read, and the audit of a sound run never says `different`.

**Cause.** `follow_ends` and `follow_host` take what the guest has read from `Progress::furthest`, which only running nodes report. After a restart that is no further than the host's input now goes. The saved outputs are not looked at.

**Fix.** The guest goes by all the evidence of its rounds, its saved outputs and checkpoints too. Since [1942](1942-guests-output-is-no-evidence.md) the host's first forced seal does so as well, and keeps those rounds.

At first it also did so while returning disks were being taken in, and failed a guest whose host was about to get those rounds back.

**Cost.** None. If every machine that has such evidence is away at the seal, the guest still misses it.

**Test.** `tests/system/recovery/restarted_guest_notices_a_short_seal.py`.

**Found by** a tester of the operator's tools.
