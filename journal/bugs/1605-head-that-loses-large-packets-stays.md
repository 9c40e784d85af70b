# 1605: A head that loses only large packets is never replaced

**How it showed.** Of four machines, the feed's head loses every packet of over 1,500 bytes to and from the others, as when its switch is restarted without jumbo frames. Nothing more is acknowledged or saved for as long as that lasts, though the other three are sound. No machine is set aside, and `problems` may be empty. A guest stands likewise if only one of its links is on such a path.

**Promise.** The graph runs, and mends failures with no operator, while two machines reach each other. A straggler loses its work by itself.

**Cause.** The prober's pings are small, so no partition is seen. By the code, `Suspects` goes by the waits of rounds that are committed, and by links that fill, and a head that commits nothing shows neither. `RunSteering::watch_pace` accuses nobody for a guest, and nothing else moves a guest's nodes.

**Fix.** While a trunk is silent, or a feed that the machine heads commits nothing, every tenth ping fills a jumbo frame, and so does each after it until one is answered. Such a path is then a partition like any other, for guests too.

**What failed.** At first every peer got such pings all the time. They burdened a card that was slow already: `ASendersOwnMachineLosesItsWorkIfItsCardIsTheSlowOne` failed on 8 seeds of 12, against 2 without them.

**Cost.** None while work goes on. It takes about two seconds longer to notice than a whole partition.

**Test.** `tests/system/failover/head_that_loses_large_packets_is_replaced.py`.

**Found by** a tester of the core.
