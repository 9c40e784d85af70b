#!/usr/bin/python3
"""A schedule in radians and a layout in kilometres, as astropy saves them (ECSV), must not give the graph that the same
numbers do as degrees and metres. With --control the units are in the header instead."""
# Bug: 1637
import sys

from support.lab import Lab, ok, tl

TABLES = [("--schedule", ["time", "field"], ["ra", "dec"], "rad", "+0 a 3.0 -0.8\n"),
          ("--layout", ["name"], ["east", "north", "up"], "km", "a 0.0 0.0 0.0\nb 0.5 0.1 0.0\nc -0.2 0.7 0.0\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", option, c.root / "table", *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, words, numbers, unit, rows in TABLES:
        plain = " ".join(words + numbers) + "\n" + rows
        text = "\n".join(["# %ECSV 1.0", "# ---", "# datatype:",
                          *(f"# - {{name: {name}, datatype: string}}" for name in words),
                          *(f"# - {{name: {name}, unit: {unit}, datatype: float64}}" for name in numbers),
                          "# schema: astropy-2.0", plain])
        if "--control" in sys.argv:
            text = " ".join(words + [f"{name}({unit})" for name in numbers]) + "\n" + rows
        if graph(option, text).stdout == ok(graph(option, plain)):
            print(f"{option}: exit 0, and the unit {unit} is ignored")
            failures += 1
    sys.exit(int(failures > 0))
