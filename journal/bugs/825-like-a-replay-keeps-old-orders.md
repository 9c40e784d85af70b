# 825: A run that was submitted `--like` a correlator's replay obeyed the old night's orders

Its archive then audited as `different`.

**Cause.** A replay is handed the earlier orders as parameters, which are not in its graph's text. `--like` copied them, and an archive has only the text.

**Fix.** `--like` puts those parameters back as the text has them (`read_list_again`).

**Test.** `radio/tests/system/correlator/run_like_a_replay_has_no_old_orders.py`, which was seen to fail before.

**Found by** an independent tester of the operator's tools.
