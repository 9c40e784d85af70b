# An outline of the gaps

**The problem.** A board with a dead input leaves a gap in every block, thousands each second. Sets of bytes were made for few gaps: bugs 4107, 4400, 4401 and 4402.

| option | why not, or why |
|---|---|
| Have the receiver write flags for a dead input. | They would pass for samples, so the standby could not fill them in. |
| Describe a piece by its first and last byte. | Every gap would be read for on both machines, and then be kept as a sample that the log lacks. |
| A set that knows of strides. | Every operation twice, and one lost packet breaks the stride. |
| **A look is exact for 4,096 runs from the byte that matters, and joins the rest.** | Chosen. What it says is held is never too little, so nothing is flagged or deleted by it. |

The head fetches, and a bookmark passes, only as far as a look is exact. The simulator's looks are exact for 32 runs, so that its lost packets try this.

The rest were plain mistakes:

- Reading a piece, copying from the ring, and noting what was withheld each took the square of their runs.
- Adding one set to another merged all of both, and each listing copied every piece's index.
- The head vouched for only 4,096 runs, and now does for 131,072. What it has not vouched for is compared with the log in batches, and not run by run.

**What is left.** The agent and the service each hold 32 bytes for every gap that waits. That is 0.9 GB for an hour at 8,000 gaps a second.
While a backlog has over 4,096 runs, `unlogged_bytes` counts its later gaps too.
