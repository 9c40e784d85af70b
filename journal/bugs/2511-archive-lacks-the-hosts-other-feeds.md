# 2511: A guest's archive does not name the feeds that it leaves out

**How it showed.** A guest that follows some of a recording's antennas was exported, and the recording deleted. The other antennas were in no archive, and nothing had said so.

**Fix.** `export` names them. It does not refuse, since an archive of some antennas is right in itself.

**Test.** `radio/tests/system/correlator/export_names_the_antennas_left_out.py`
