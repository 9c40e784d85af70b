# 2858: An order during a submission reaches only the old correlator

**How it showed.** `submit --after early` reads the orders, and then submits. An order that was logged between the two, or in the second until `operate` next looked for a successor, reached only `early`. Both commands exited 0.
`operate` never looked at all if `early` was no guest.

**Fix.** Each side writes first, and then reads what the other writes, so one of them always sees the other.

- `submit` and `switch` read the orders again once the new run is listed. If they have changed, they delete the run and submit it again with those.
- `operate` looks for a successor before each order, and refuses it. It looks again once status counts the order as logged, and exits 2 if there is one by then. It no longer looks while it has no order.

| also considered | why not |
|---|---|
| Let `submit` wait for longer than `operate`'s period | It rests on time, and a file of gains may be on its way for minutes. |
| Let the coordinator refuse a submission if the control feed has grown | The attendant writes idle frames to it all the time, and the coordinator reads no frames. |

**Cost.** Two lists of the runs for each batch of orders, and a second reading of the orders for each submission.
A `submit` that is killed between its two steps has checked nothing, and a second one resumes that run; delete it first.

**Test.** `radio/tests/system/correlator/order_during_a_submission_is_not_lost.py`, which holds `submit` up in a write to a full pipe.
