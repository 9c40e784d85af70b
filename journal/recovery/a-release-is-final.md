# A machine that has been released takes no work again

## The problem

A drain [gave way](drain-as-a-failure.md) whenever fewer than two other machines were up, even after `drain` had said "can be switched off".
The simulator (`--operators`, seed 903090 at cf54fdf) drained one machine of three. A second failed, the drained one became a log's head, and the operator,
who had been told that it was not needed, wiped it. Acknowledged rounds were left with one copy. No status can be fresh enough to prevent that,
since a person takes minutes to act on it.

## The options

| option | what happens |
|---|---|
| Tell the operator to stop the agent, and ask again before erasing. | It is safe, but the first answer stays one that can turn false. |
| A lease: no work for some time after each such answer. | Safety would depend on how fast the operator is. |
| A drained machine never works. | A drain that is half done when another machine fails would stall a run for nothing. |
| No work from the release until `--undo`. | A machine that was mended and started again would stand idle through a night's failure, because somebody forgot a command. |
| **No work from the release until its agent restarts, or `--undo`.** | The answer holds until it has been acted on. |

The coordinator writes the agent's incarnation into the cluster's record when `drain` asks after the machine and nothing relies on it. The command
returns only once etcd has that. Our first try released a machine on any status, so a monitor would have released it again after each restart.

## What it costs

A released machine that is left running does not help if only one other is left. The run stalls, and status gives the command that ends that.
If its agent restarts by itself before the operator acts, the drain can give way again.
