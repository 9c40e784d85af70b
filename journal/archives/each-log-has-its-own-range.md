# Each log has its own range

## The problem

An operator deletes a run after `export` has exited 0. Trials found six ways in which the archives then lacked rounds that the run had had. One round stood for the start of all logs, only a plain export said what it lacked, and a follower knew its pin by a path.

## The rules

1. A copy of one side of a run begins each log where that log does. Its pin names the oldest log, which alone must have the span; the others keep what they have.
2. What is left out is computed from the run's logs and the archives' ranges (`src/archive/left_out.hpp`), for a plain export and a follower alike.
3. A follower's pin has a random name, which is noted in a locked folder beside its archives. It lets go only of rounds that it has dealt with.

| also considered | why not |
|---|---|
| A pin for each log. | A run has at most 1,000, and may have 900 feeds. |
| A follower that takes whatever each log has, in every span. | After an `unpin` it would write archives with holes, and exit 0. It notes how far trimming had got when its pin was made, and any later loss is an error. |
| The host's name in the pin's. | Containers share names, and a folder may move to another host. |
| A record for each span, in the follower's notes. | A span's own folder shows whether it is unfinished or whole, and the pin whether it has been handed over. |

## The cost

A follower whose folder is lost leaves its pin behind. The next one begins where that pin does, and names it, but the operator must remove it.

## What is not done

The follower is still in `src/cli`, where the simulator cannot run it.
