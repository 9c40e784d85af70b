# A replay is told the orders that came before it

No checkpoint fits another graph, so a replay of a span started its stages new. A correlator's scans and gains come through its control feed, so the new stages
followed the graph's first field, and the Measurement Set had the wrong name and no source, with exit code 0. The guide mentioned it, which helped nobody.

The aim is that a span be what the new graph would have given from round 0.

| option | why not |
|---|---|
| Never trim the control feed, and read it from round 0 | At 20,000 rounds/s a night is 55 GB, nearly all zeros, and every archive of a second would need it. |
| Let the `input` node keep every frame that is not zeros | It needs no knowledge of radio, but has no bound: one file of gains for 1,024 inputs and 128 channels is 9 MB, each time. |
| Copy the filter banks' gains and schedule out of the checkpoint | Those are the orders mixed with the old graph's gains and plan, and rounded to its integration. |
| A new function in `Stage` | It changes the plugins' ABI, and archives carry plugins. |
| **The `label` stage keeps the orders themselves** | Chosen. |

It already hears the control feed. Its state is in every checkpoint, so pins, archives and imports have the orders with no change to any of them. It drops a correction once a later one has set the same values.
`replay` starts the new stages at a checkpoint's cut, so that no part of the feed has to be read, which costs up to one stretch. It puts the orders into the stages' parameters, so they survive a rewind,
and an audit or a replay of the replay has them too. The runtime knows only that a family of stages may ask for such a handover.

**What else was wrong.** A stage that started late counted all the planned scans that it had missed as one, so scan numbers differed from the original's.

**What is refused.** A run whose stages did not keep the orders; a layout in another order, since corrections know an antenna by its number; and a history in which a filter bank may have
dropped a correction for want of room, since that one replaced nothing.

A test compares spans with the replay from round 0, bit for bit: after trimming, from an archive, and through a second replay. Another gives 20,000 random orders, and compares a new stage with one that heard them all.
