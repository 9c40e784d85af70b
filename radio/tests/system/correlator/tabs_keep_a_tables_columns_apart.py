#!/usr/bin/python3
"""A spreadsheet is saved with tabs, and has an empty cell. It must give the graph that it gives when it is saved with
commas, or be refused. With --control it is saved with semicolons."""
# Bug: 1621
import sys

from support.lab import START, Lab, tl

TABLES = [("--schedule", "time,field,ra,dec,notes\n+0,3C 286,13:31:08.3,+30:30:33,\n"),
          ("--layout", "name,east,north,up,notes\nLovell,0,0,0,large\nMark 2,100,20,1,\nPickmere,-900,700,2,far\n"),
          ("--gains", "antenna,channel,gain,phase\nant0,5,,30\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, text in TABLES:
        done = graph(option, text.replace(",", ";" if "--control" in sys.argv else "\t"))
        if done.returncode != 2 and done.stdout != graph(option, text).stdout:
            print(f"{option}: exit {done.returncode}, and the columns have moved")
            failures += 1
    sys.exit(int(failures > 0))
