# 215, 216: `run --dir` obeyed a folder that another user had left, and any user could read a stopped one

**How it showed.** `run --dir /tmp/night` took a stranger's key and records, and started his source. With a made-up key, a stranger read a stopped cluster, and could hold its lock.

**Cause.** Nothing looked at who owns the folder, and it was made with the umask's mode.

**Fix.** Whatever starts a cluster or an agent makes the folder with mode 0700, or closes it (`linux/disk/private_folder`). It refuses one that is another user's, has
another user's files, or was open and has files that anybody may write; and a way to it that another user has laid in a folder like `/tmp`.
Clients refuse another user's `--dir`, unless they are root's.

**Test.** `tests/system/security/run_refuses_another_users_folder.py`, `tests/system/security/other_users_cannot_read_a_run_folder.py` and `tests/system/security/private_folder_test.py`.

**Cost.** A folder cannot be shared between users; export the run instead. Root can still read a user's stopped cluster, but not start it.

**Found by** the review that listed the known bugs at c29404f.
