# 1943: After a restart, a guest misses that its host was sealed short

**How it showed.** A guest has saved output up to round 2,032. After a power cut its host is sealed at 1,000 with `--accept-loss`, and is fed other bytes. The guest goes on, until it fails as "not deterministic". Its audit says `different`, and names a built-in stage.

**Promise.** A guest fails if its host has less input than it has read, and the audit of a sound run never says `different`.

**Cause.** `follow_ends` and `follow_host` take what the guest has read from `Progress::furthest`, which only running nodes report. After a restart that is no further than the host's input now goes. The saved outputs are not looked at.

**Fix.** The guest goes by all the evidence of its rounds, its saved outputs and checkpoints too. Since [1942](1942-guests-output-is-no-evidence.md) the host's first forced seal does so as well, and keeps those rounds.

At first it also did so while returning disks were being taken in, and failed a guest whose host was about to get those rounds back.

That judged only once, at the seal. If all of the guest's machines were away then, its tail was sealed when they returned, with the old rounds in it, and the same followed.
So the guest now notes, at each forced seal, which epochs of its outputs are over. It fails whenever one of those has a segment beyond what the host's end allows, for as long as that end is still a guess. It is not judged so while a fork of the host is being compared.

**Not chosen.**

| option | why not |
|---|---|
| Fail every guest that cannot show how far it has read. | The host's rounds mostly come back with the same machines, and the guest must then go on ([1486](1486-returning-disks-fail-a-guest.md)). |
| Go by any copy on a disk that returns. | A guest that has abandoned its tail has made those rounds again from the new input, as any run does after a forced seal. It is sound, its old output is kept as a fork, and an old disk would fail it days later. |

**Cost.** A few numbers in a guest's plan for each forced seal, and from then on a pass over its graph at each of the coordinator's steps.

**Tests.** In `tests/system/recovery`, `restarted_guest_notices_a_short_seal.py` and `absent_guest_notices_a_short_seal.py`.

**Found by** a tester of the operator's tools.

**What was left.** A guest whose output's machines were all away had abandoned that tail, and the host's guessed end then passed for a ceiling on it. So the guest went on with the new input.
Such an output now stays closed, as a plugin's does, and keeps its ceiling (`outputs_past_forced_ends`). When the machines return, the guest fails if they have rounds from input that is gone, and goes on otherwise.
To fail it at the seal was not chosen, for the reason in the table: `WhoseForcedSealIsUndoneKeepsItsGuest` is the same night, until other input is fed. The tests are `AGuestWhoseMachinesMissAForcedSeal`, in `tests/sim/recovery/guests_histories_test.cpp`.
