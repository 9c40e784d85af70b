# 1301: A loss of rounds that had outlasted another history's trim was called a trim

**Found by** a review of the journal, which [admitted it](../testing/fresh-seeds-again.md). One history had trimmed rounds that the other's longer `--retain` asked for, and the disks still had the first 300.
When every copy of those was destroyed later, `read` said that they had been trimmed, and named no loss.

**Cause.** `LogLayout::reprieved` meant two things: that the rounds are kept though they lie before the trim, and that nobody is to blame if they are missing. The first must last, so the second did too.

**Fix.** Such rounds are noted as `found` once they have all their copies, and to miss them after that is a loss.

**Cost.** A field in the plan.

**Test.** `ALateRetention.HidesNoLaterLossOfRoundsThatWereFoundBeforeAGap`.
