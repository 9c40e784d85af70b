#!/usr/bin/python3
"""A comment that gives the unit of something that is in no column must change nothing. With --control it is left
out."""
# Bug: 2060
import sys

from support.lab import START, Lab, ok, said, tl

TABLES = {"--layout": "a 0 0 0\nb 100 20 1\nc -90 70 2\n", "--schedule": "+0 one 13:31:08.3 -30:30:33\n",
          "--gains": "ant0 5 0.9 10\nant1 5 1.1 30\n"}
COMMENTS = {"--layout": ["longest baseline in km: 2.3", "origin in ITRF: 5109360 2006852 -3238948"],
            "--schedule": ["LST range in hours: 12-18", "names are B1950", "Project: HI in galactic outflows"],
            "--gains": ["flagged data in percent: 3", "ripple (dB): 0.5", "phase gains"]}

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, table in TABLES.items():
        plain = ok(graph(option, table), "correlator")
        for comment in COMMENTS[option]:
            done = graph(option, table if "--control" in sys.argv else f"# {comment}\n{table}")
            if done.stdout != plain:
                print(f"exit {done.returncode}:", said(done))
                failures += 1
    sys.exit(int(failures > 0))
