# 241: a replay through another graph started too late for its longer paths

New stages started as far before `--from` as the deepest node is behind a cut, which is a shortest path. On a longer one the links still gave zeros, and the replay saved wrong rounds with exit code 0.

The lead is now the longest path to any output (`longest_lead`). Through loops it is an upper bound. What goes round a loop is state, like a stage's, and needs its own time to settle.
A replay of a replay could also be asked for rounds before that one's span, which had not settled. That is refused.

Test: `tests/system/archives/replay_starts_in_time_for_the_longer_path.py`. Cost: such a replay needs that much more input before its span, and is refused if it has been trimmed.

**Found by** the review that listed the known bugs at c29404f.
