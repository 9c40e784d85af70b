# A replay's new centre, and scans that were ordered live

A transient is observed with `scan now`, and later replayed with `--centre` at its better position. The order was obeyed again, on top of the new graph, so the set had the old centre and nothing said so.

| option | against it |
|---|---|
| Refuse if the span has an ordered scan | That is the very case that needs a new centre, and no other way is left. It also has to read the whole control feed first. |
| Any changed schedule replaces the orders | Mending one calibrator's position would phase the ordered scans to whatever had been planned for their time. |
| A graph with one field, other than the run planned, follows it throughout | Chosen. It is what `--centre` says, and `replay` reports it. |

A graph that was given no field is left out, since its zenith moves with the site.

**How.** The replay puts one more order before the [earlier ones](earlier-orders.md), after which a schedule takes no changes. Corrections still apply.
A flag in the stage's state would have made old checkpoints unreadable under `--other-code`, so the mark is a last scan that never begins.

**Test.** radio/tests/system/correlator/new_centre_test.py.
