# 131: An output stayed in doubt after every disk was back

A run with no feed and no last round was recovered without two machines. They came back, but `read` failed and status was not clean for the rest of the run.

**Cause.** Absent disks might have had later epochs, so the abandoned tail forgot which disks its members had, and could never take their word again.

**Fix.** It keeps them, and their copies give the ceiling once fewer than two disks are missing and every plan has been taken in. Any later epoch has then brought a ceiling of its own.

**Test.** `tests/system/recovery/output_is_sure_once_all_disks_are_back.py`.

**Cost.** A field more in the plan.

**Found by** the review that listed the known bugs at c29404f.
