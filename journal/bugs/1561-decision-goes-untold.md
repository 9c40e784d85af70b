# 1561: A decision is missing from status's events, and from the log

**How it showed.** `views_test.py` once waited in vain for the page to say "m1 came back". The same steps without a browser missed that event in 1 of 240 runs, under one coordinator.

**Cause.** Events were made when etcd answered the write of a decision, unless the coordinator had the new map already. Its periodic read can overtake that answer, and the answer can be lost. Any failure, rewind or recovery could so go untold. Wrong guesses: the page's change of agent, and a change of coordinator.

**Fix.** Events come from each new map and the one before it, however it came.

**Cost.** The coordinator keeps one more copy of the map. An event of a coordinator's last 250 ms still reaches only its log.

**Test.** `Events.AreToldOnceThoughTheCoordinatorReadsItsDecisionsBeforeEtcdConfirmsThem` delays those answers.

**Found by** the test of the page.
