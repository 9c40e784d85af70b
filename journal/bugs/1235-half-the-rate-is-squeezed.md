# 1235: VDIF of half the feed's rate was squeezed into the first half of each second

**How it showed.** Real samples with EDV 1 were logged at the wrong times, with exit code 0. So were those of any header that states no rate.

**Cause.** Writers of EDV 1 differ by a factor of two, so both readings pass, and nothing looked at where the frame numbers start again.

**Fix.** `VdifRateCheck` refuses a stream in which two seconds end at the same number, a tenth or more too soon, and none goes further. While a header's lower reading still fits, a recording's frames wait, so none is logged before the refusal.

**Cost.** With the higher reading of EDV 1, the first half second comes late and is held in memory. A recording that really has only the start of each second is refused. If no header states a rate, the one given is believed for the first two seconds.

**Test.** `Vdif.ARecordingOfHalfTheRateIsRefusedBeforeAnyOfItIsGiven` and `Vdif.ARateThatIsTooHighIsRefusedThoughNoHeaderStatesOne`.

**Found by** the review that listed the known bugs at 5a247431.
