# 4633: To retire an antenna gave each later one its neighbour's stream

**Kind.** Wrong answer, found by a trial.

**How it showed.** With `--listen {239.10.0.1+input}`, a1's line was taken out. After `switch`, a2 was logged with a1's samples.

**Cause.** `{input}` counts lines, and `switch` matched feeds by name alone.

**Fix.** `switch` refuses a next recording in which a stream has another input, unless that is a plain renaming. A stream is known by the words that set its command apart from the other feeds', and by its place on the board. See [the rule](../observatory/between-runs-by-name.md).

To compare whole commands would miss a recording that also gains an option, and a retired board, whose successor takes both its name and its command.

**What is left.** A next recording that is submitted by hand is compared with none.

**Test.** `next_run_test.cpp`.
