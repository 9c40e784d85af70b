# 440: on a busy host, trimming outran an export's pin

**How it showed.** The checker's `slow_export`, at a load of 185: `export` exited 2 with `earlier rounds were trimmed`, though it had asked for no span.

**Cause.** It asked status how far trimming had got, and then for a pin from there. If each try took longer than a turn of trimming, all five were refused.

**Fix.** It asks for a pin from round 0, and the coordinator begins an export's pin wherever trimming has got to (`coordinator/checkpoints/pins`).

**Test.** `tests/sim/runs/leased_pin_test.cpp`.

**Found by** `tests/system/archives/overtaken_export_test.py`.
