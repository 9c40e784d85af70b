# 939: tens of thousands of scattered rounds, lost from every copy of a feed, held each coordinator up in turn

`read` never ended, and another run was rewound again and again.

**Cause.** Moving rounds from suspect to lost took time quadratic in the number of gaps, at every step.

**Fix.** It is linear, and counting copies no longer sorts.

**Test.** `Roll.ScatteredLossesAreNotedInLittleTime`, which was seen to fail without the fix.

**What is left.** With 37,500 gaps the coordinator still uses a whole core, and status may call machines late. No run was rewound in 30 s of that.

**Found by** an independent tester, who attacked the fix of 710.
