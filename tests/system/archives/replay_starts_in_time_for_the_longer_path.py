#!/usr/bin/env python3
"""docs/audits.md, on a replay through another graph from a later round: "its stages start new, just early enough for the input to reach every
output by --from". They start early enough only for the SHORTEST path. On any longer one the links give zeros in place of the input, so even
stages that have nothing to settle save other bytes than the graph gives, with exit 0 and no warning. An audit of that replay says `identical`.

Steps: two antennas, one of them delayed by 500 rounds more, into a `mix` with more pages than there are rounds, which so remembers nothing.
Replay through that from round 0, and from round 2000, and compare."""
# Bug: 241
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, FROM = 3000, 2000
def graph(pages, late):
    return GRAPH.replace("seed = 1", f"seed = 1, pages = {pages}") + f'[[node]]\nname = "far"\nstage = "input"\n[[link]]\nfrom = "far"\nto = "sum"\ndelay = {late}\nbound = {2 * late}\n'
with Lab() as c:
    c.graph.write_text(graph(1, 32)); other = c.root / "other.toml"; other.write_text(graph(N, 532))
    c.cluster(3); need(c("submit", c.graph, "--rounds", N, "--synthetic", 1, "--rate", "max").returncode == 0, "submit")
    need(until(lambda: c.status()["state"] == "done"), "not done")
    need(c("replay", "--name", "whole", "--graph", other).returncode == 0, "replay")
    right = c("read", "--run", "whole", "out").stdout
    need(right == tl("reference", other, "--rounds", N, "--output", "out", "--synthetic", 1).stdout, "the replay from round 0 is not the reference")
    r = c("replay", "--name", "span", "--graph", other, "--from", FROM); print(f"replay --from {FROM}: exit {r.returncode}: {r.stderr.decode().splitlines()[-1]}")
    need(r.returncode == 0, r.stderr)
    got = c("read", "--run", "span", "out", "--from", FROM).stdout
    wrong = [n for n in range(FROM, N) if got[(n - FROM) * F:(n - FROM + 1) * F] != right[n * F:(n + 1) * F]]
    print(f"{len(wrong)} of its {N - FROM} rounds are not what the graph gives" + (f": rounds {wrong[0]} to {wrong[-1]}" if wrong else ""))
    early = c("replay", "--run", "span", "--name", "earlier", "--from", FROM - 200); print("a replay of that, from before its span: exit", early.returncode)
    sys.exit(int(bool(wrong) or early.returncode != 2))
