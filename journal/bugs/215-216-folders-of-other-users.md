# 215, 216: `run --dir` obeyed a folder that another user had left, and any user could read a stopped one

**How it showed.** `run --dir /tmp/night` took a stranger's key and records, and started his source. With a made-up key, a stranger read a stopped cluster, and could hold its lock.

**Cause.** Nothing looked at who owns the folder, and it was made with the umask's mode.

**Fix.** Whatever starts a cluster or an agent makes the folder with mode 0700, or closes it (`linux/disk/private_folder`). It refuses one that is another user's, has
another user's files, or was open and has files that anybody may write; and a way to it that another user has laid in a folder like `/tmp`.
Clients refuse another user's `--dir`, unless they are root's.

**Test.** `tests/bugs/215_run_obeys_a_folder_of_another_user.py`, `tests/bugs/216_any_local_user_reads_a_run_folder.py` and `tests/cli/private_folder_test.py`.

**Cost.** A folder cannot be shared between users; export the run instead. Root can still read a user's stopped cluster, but not start it.

**Found by** the review that listed the known bugs at c29404f.
