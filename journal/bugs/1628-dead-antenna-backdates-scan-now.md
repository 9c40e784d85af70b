# 1628: While an antenna is dead, `scan now` takes effect in the past

**How it showed.** One antenna dies, and 5 s later the operator gives `scan now`. The scan holds from 4.5 s before the order. What the other antennas sampled on the old field is phased and labelled for the new one, at full weight. That is up to 15 s with the default `--flag-silent`. A second `scan now` in that time gets the same round, and replaces the first, though both were confirmed. And orders stay 1.5 s early for as long as the antenna is flagged, since flags trail by two seconds.

**Promise.** `now` is when the next integration begins, the control feed is `--lead` ahead of the antennas, and no sum holds another field (docs/correlator.md). A dead antenna needs nobody (docs/checklist.md).

**Cause.** `now` means the round that carries the order, and `Attendant::advance` keeps the control feed ahead of the slowest antenna only.

**Fix.** If some antenna lags behind the median one, `operate` fills the control feed up to `--lead` beyond the median before it logs a `scan now` or a `cancel now`.
The attendant still leads the slowest, so that an order with a time of its own can reach as far back as ever. The furthest antenna is no guide: one with a wrong clock would put off all orders.

That left `now` in the past while most antennas were dead, and of two it took the furthest, even if that was a recording that had been fed to its end.
So if half of them are more than `--lead`, and half a second, behind the furthest, `operate` watches them for a second. It then takes the median of those that went on, by where they were when the order came. Flags are no progress.
Status has a word for a silent feed, but only after 5 s, and not for a plain sender.

**Cost.** Such an order is confirmed a second later. If no antenna is dead, and one is merely ahead, it also holds from a second later.

**Test.** `radio/tests/system/attendant/scan_now_is_not_backdated_by_a_dead_antenna.py`, and `ControllerNowTest.*`.

**Found by** a tester of the clients and connectors.
