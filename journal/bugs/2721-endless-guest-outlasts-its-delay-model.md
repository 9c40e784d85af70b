# 2721: A guest with no end makes only flags after its `--days`

**How it showed.** The checklist's correlator has no end. After seven days it goes on, and saves nothing but flags.

**Fix.** A run whose outputs have all reached the end of its table fails, and says why. Feeds of its own are still logged.

**Rejected.** Refusing the submission, as for a run with `--retain`: every documented guest would need a `--to`. Giving it that round as its end: it would be `done`, and no alert would fire.

**Test.** `test_a_guest_with_no_end_fails_where_its_model_ends`, in `radio/tests/system/correlator/expiry_test.py`.
