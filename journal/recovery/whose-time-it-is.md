# Whose time it is

## The problem

A run never gets ahead of its rate, and catches up after a delay. Both need to know when round 0 was due. The plan holds that as a date, and each new
coordinator read its own wall clock once to turn it into steady time. We had guarded against a clock that is behind, which would stall the graph, and
thought one that is ahead harmless.

The checker's last sweep disagreed, in one run of 65 (`wrong_clocks`, seed 204557). A machine whose clock was an hour fast took over, 3.6 million
rounds fell due at once, and the run had saved 2,073 rounds after 2.002 s at 1,000 a second. The scenario had always had fast clocks, but shows this only in
seeds whose feeds run ahead of the schedule.

## The options

Only the last was built.

| | |
|---|---|
| At each takeover, go on from where the graph is. | Never ahead, but each failure would add its gap to the lag for good, and antennas do not wait. |
| Use the median of the wall clocks. | One wrong clock no longer matters, but it still trusts what it need not. |
| **Ask the agents.** | They keep the schedule on steady clocks already, so one survivor is enough. |

That leaves a restart of everything, after which only wall clocks know how long it took. Then we use their median if three quarters agree, and otherwise
go on from where the graph is (`src/coordinator/runs/schedule.hpp`). Until it knows, a coordinator tells no agent anything of the schedule,
or its guess would come back to it as evidence.
