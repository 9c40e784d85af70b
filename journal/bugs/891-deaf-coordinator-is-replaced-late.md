# 891: A coordinator that could send but not hear sometimes stopped the graph for 0.7 s

A draw of `OneSickByChance` missed its half second.

**Cause.** A machine that hears none of its peers is set aside only while no report is late. If it is the coordinator, all the others' reports soon are. When that came first, as in 2 draws of 60, it stopped its pulse, and waited to be deposed.

**Fix.** It is also set aside if every other machine is late. All 60 draws then held.

**Test.** `OneSickByChance`, with `CutOffOneWay` on the coordinator and draw 7, which was seen to fail without the fix. It is unchanged.

**Found by** the simulator.
