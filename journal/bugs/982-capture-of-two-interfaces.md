# 982: a capture of two interfaces lost packets

**Cause.** The first fix of 922 took each turn to the other interface for a clock that had been set back.

**Fix.** Each stream's times are judged by themselves, and only a step of over 0.2 s counts.

**Test.** `radio/tests/system/captures/capture_of_two_interfaces_is_logged.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 922.
