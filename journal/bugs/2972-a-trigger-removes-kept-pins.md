# 2972: A second trigger removed kept pins

**Kind.** Loss. It was in no release.

**Cause.** A trigger unpins each dump that it finds, in case its forerunner died before that. With and without `--keep-pins` the pins had the same names.

**Fix.** Those that are to be removed are called `dumping-…`, and kept ones `trigger-…`.

**Test.** `trigger_test.py`.
