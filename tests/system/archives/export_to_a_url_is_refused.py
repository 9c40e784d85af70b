#!/usr/bin/python3
"""`export` to a URL must not pass for done, with the archive in a local folder of that name."""
# Bug: 2510
import sys

from support.lab import Lab, T, ok, sp, tl

with Lab() as c:
    c.graph.write_text('[[node]]\nname = "n"\nstage = "noise"\nparams = {seed = 1}\n'
                       '[[output]]\nname = "o"\nfrom = "n"\nframe = 64\n')
    ok(tl("run", c.graph, "--dir", c.root / "c", "--rounds", 100), "run")
    done = sp.run([T, "export", "--dir", "c", "s3://bucket/night"], cwd=c.root, capture_output=True)
    print(done.stderr.decode())
    sys.exit(int(done.returncode != 2 or b"URL" not in done.stderr or (c.root / "s3:").exists()))
