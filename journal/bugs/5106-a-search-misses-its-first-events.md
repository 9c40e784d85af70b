# 5106: A search from a time misses its first events

**Open.** No fix has been tried.

**How it shows.** A guest with a trigger is given `--from` in UTC. Its events begin only with the next integration, and there is no message. An unused `--beam` moves the beginning, and they are found.

**Cause.** `rounds_of_products` and `first_round_of_products` reckon with visibilities and beams, and not with triggers or array stages.

**Found by** a trial.
