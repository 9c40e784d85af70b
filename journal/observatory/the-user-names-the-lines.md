# The user names the lines

**The problem.** For as long as the flagger looks, a narrow line and a few carriers are the same signal. Two line finders, of 338 lines, guessed between them from moments and fine spectra.
Each fix moved the limit and bred its opposite ([1241](../bugs/1241-kurtosis-flagged-a-narrow-line.md), [1392](../bugs/1392-line-under-a-kilohertz-is-flagged.md), [1500](../bugs/1500-a-carrier-of-two-levels-passes-for-a-line.md), [2063](../bugs/2063-drifting-carriers-pass-for-a-line.md)).
At the end a line of 100 Hz kept 52% of its weight, and six carriers 82%.

**The choice.** An astronomer knows where the lines are. `--keep-line` names them in hertz, so they survive a `recorrelate` with other channels, and those channels are never flagged. Every narrow signal elsewhere is.
Named lines of 7, 100 and 200 Hz now keep all their weight, and the six carriers under 60% of theirs.

The old finders still flagged a strong burst in a line's channel. That is gone too: a very narrow line flares as a burst does, and to flag its peaks would make it too faint.

**It also gains** a late start that needs 256 spectra where it needed 0.15 s, and 2.3 KB less state for each channel.

**Old graphs.** A stored run has its own stages, and audits as before. The parameters `line_blocks` and `line_stride` are still parsed, since `ms` and a recording's instrument need that.
To ignore them would flag the lines of an old graph file without a word, so the new stage refuses to start with them, and `recorrelate` asks for the lines.
