# 2510: An export to a URL writes a local folder

**How it showed.** `export s3://bucket/night` exited 0, and the archive was in `./s3:/`. The checklist then has one delete the run.

**Fix.** A URL is refused.

**Test.** `tests/system/archives/export_to_a_url_is_refused.py`
