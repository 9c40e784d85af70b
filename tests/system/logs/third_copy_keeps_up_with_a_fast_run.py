#!/usr/bin/env python3
"""A machine that returns catches up. The checker's `giants` breaks `repair`, since on a busy host a third copy is made more slowly than the live run writes.

That takes 36 GB in $TMPDIR and minutes of heavy writing, which would upset the tests beside it. So it runs only with TIDELOCK_GIANTS=1, and is otherwise skipped."""
# Bug: 274
# Open: by timing
import os, subprocess, sys

if os.environ.get("TIDELOCK_GIANTS") != "1": print("not run, without TIDELOCK_GIANTS=1"); sys.exit(77)
said = subprocess.run([sys.executable, "-B", "checker/nemesis.py", "giants", "--seed", "358583", "--rate", "400"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(said.stdout); sys.exit(1 if "BROKEN repair" in said.stdout else 2 if said.returncode else 0)
