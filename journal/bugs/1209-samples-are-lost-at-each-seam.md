# 1209: A stream in several files lost samples at each seam, with exit code 0

**Found by** a review of the clients.

**Cause.** `receive --pcap` and `feed --vdif` filled a file's last round with flags. The next file's first packets were then passed over.

**Fix.** That round is left open, and the command fails: `receive` with exit code 1, and `feed` with 2, as for any part of a frame. It says to give the file again with the next, or with `--until` if it is the last. Both lose nothing, since logged rounds are compared.
The round is still filled if it is the run's last, or if the command is a source, which has no next file.

| rejected | why |
|---|---|
| Fill the round, and let the next file fail | The samples are lost for good by then. |
| Leave it open, and exit 0 | The user deletes a file whose last samples are nowhere. |
| Keep the part in the cluster, for the next command | A new kind of stored record. The last file's part would still not be in the feed. |

**Cost.** A lone file that ends within a round now needs `--until`. A loop that ignores the exit code and gives the next file alone still has the start of that round flagged.

**Test.** `radio/tests/system/captures/no_flags_are_logged_at_a_seam.py`.
