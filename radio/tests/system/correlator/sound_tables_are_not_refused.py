#!/usr/bin/python3
"""Tables that were typed by hand, with both tabs and spaces, must give the graph that they give with spaces alone.
In `comments` each has a comment that contradicts nothing. With --control they have neither tabs nor comments."""
# Bug: 1693
# Cases: comments
import sys

from support.lab import START, Lab, ok, said, tl

LAYOUT, SCANS = "a 0 0 0\nb 100 20 1\nc -90 70 2\nd 30 -200 1\n", "+0 one 13:31:08.3 -30:30:33\n"
TABS = [("--layout", "name\teast\tnorth\tup\na\t0\t0\t0\nPickmere 100\t20\t1\nc\t-90\t70\t2\n"),
        ("--layout", "name    east\tnorth\tup\n" + LAYOUT.replace(" ", "\t")),
        ("--schedule", "time\tfield\tra\tdec\n+0\tone\t13:31:08.3 -30:30:33\n"),
        ("--schedule", "# time\tfield\tra\tdec\tintent\n+0\t1934-638\t294.85\t-63.71\tcalibrator\n"
                       "+60\tdeep\t\t200.5\t-40.25\n")]
COMMENTS = [("--layout", "# ENU positions, converted from the ITRF coordinates\n" + LAYOUT),
            ("--layout", "# positions surveyed with GPS (cm accuracy)\n" + LAYOUT),
            ("--layout", "# north arm, east arm and west arm\n" + LAYOUT),
            ("--schedule", "# fields in Galactic plane, coordinates J2000\n" + SCANS),
            ("--schedule", "# Galactic plane survey: time field ra dec\n" + SCANS),
            ("--schedule", "# Dec 2026 run, field list, start time 14:00\n" + SCANS)]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, text in COMMENTS if "comments" in sys.argv else TABS:
        plain = text.partition("\n")[2] if "comments" in sys.argv else text.replace("\t", " ")
        done = graph(option, plain if "--control" in sys.argv else text)
        if done.stdout != ok(graph(option, plain), "correlator"):
            print(f"exit {done.returncode}:", said(done))
            failures += 1
    sys.exit(int(failures > 0))
