#!/usr/bin/python3
"""docs/archive.md, `export --follow`. A run trims while its exporter's command fails, and while the exporter is dead.
Its spans still join up to all of the run, a recording's also by `import`, and nothing is held afterwards.

It exports a guest; or in the case `outputs` only that guest's outputs, and in the case `recording` its host.

In the other cases the logs are uneven. `trimmed`: the host has trimmed the input of outputs that are all there.
`short`: one feed has ended before the other's retention begins. `behind`: input goes further than the outputs."""
# Bug: 4200, 4202, 4203
# Cases: outputs, recording, trimmed, short, behind
import sys
from pathlib import Path

from support.lab import T, status, tl, until
from support.lab.guests import FRAME, GuestLab, frames, two_paths

CASE = sys.argv[1] if sys.argv[1:] else "guest"
RUN = "sky" if CASE == "recording" else "core"
LOG = ["--feed", "dish"] if CASE == "recording" else ["out"]
EVERY = 1000


def taken() -> list[Path]:
    return sorted((c.root / "taken").iterdir())


def ends(archive: Path) -> list[int]:
    return [int(word) for word in archive.name.split("-")[1:]]


def said() -> str:
    return (c.root / "follower.log").read_text()


def export_both_ways(run: str, *options: str) -> list[list[Path]]:
    c.must("export", c.root / "whole", "--run", run, *options)
    c.must("export", c.root / "spans", "--run", run, *options, "--follow", "--every", 500, timeout=180)
    return [[c.root / "whole"], sorted((c.root / "spans").iterdir())]


def read_all(archives: list[Path], *log: str) -> bytes:
    return b"".join(tl("read", "--archive", each, *log).stdout for each in archives)


def outlast_the_input() -> None:
    c.record("--retain", 1000)
    c.follow("core")
    c.trim_past(1000, "core")
    c.must("stop", "--run", "core")
    saved = c.must("read", "--run", "core", "out", "--follow")
    for archives in export_both_ways("core", "--only-outputs"):
        assert read_all(archives, "out") == saved
    c.must("export", c.root / "named", "--run", "core", "--only-outputs", "--from", 0)


def leave_a_feed_short() -> None:
    c.must("submit", c.file("sky", f'defaults = {{ frame = {FRAME} }}\n'
           'node = [{ name = "dish", stage = "input" }, { name = "short", stage = "input" }]\n'), "--retain", 1000)
    c.must("feed", "--run", "sky", "short", input=frames(0, 600))
    c.trim_past(1600)
    c.must("stop", "--run", "sky")
    for number, archives in enumerate(export_both_ways("sky")):
        assert read_all(archives, "--feed", "short") == frames(0, 600)
        dish = read_all(archives, "--feed", "dish")
        assert dish.endswith(c.must("read", "--run", "sky", "--feed", "dish", "--from", c.fed - 1000))
        c.must("import", *archives, "--name", f"back{number}")
        assert c.must("read", "--run", f"back{number}", "--feed", "short") == frames(0, 600)


def leave_the_graph_behind() -> None:
    graph = two_paths(64).replace('node = [', 'node = [{ name = "late", stage = "input" }, ')
    c.must("submit", c.file("sky", graph.replace("link = [", 'link = [{ from = "late", to = "sum" }, ')))
    c.feed_to(900)
    c.must("feed", "--run", "sky", "late", input=frames(0, 300))
    c.must("read", "--run", "sky", "out", "--follow", "--to", 300)
    c.must("stop", "--run", "sky")
    done = c("export", c.root / "spans", "--run", "sky", "--follow", "--every", 200, timeout=180)
    assert done.returncode == 0 and b"not in it: any input beyond the outputs" in done.stderr, done


UNEVEN = {"trimmed": outlast_the_input, "short": leave_a_feed_short, "behind": leave_the_graph_behind}

with GuestLab() as c:
    c.cluster(3)
    if CASE in UNEVEN:
        sys.exit(UNEVEN[CASE]())
    c.record("--machines", 3, "--retain", 1000, "--checkpoint-every", 100)
    c.follow("core", "--retain", 1000)
    c.follow("twin")
    (c.root / "taken").mkdir()
    command = f'test ! -e {c.root}/broken && mv "$1" {c.root}/taken'
    c.start("follower", [T, "export", c.root / "night", *c.at, "--run", RUN, "--follow", "--every", EVERY,
                         "--then", command, *["--only-outputs"] * (CASE == "outputs")])
    assert until(lambda: "it begins at round 0" in said(), 60), said()
    c.feed_to(2100, "core", "twin")
    assert until(lambda: len(taken()) == 2, 90), said()

    (c.root / "broken").touch()
    c.trim_past(4000, "core", "twin")
    assert until(lambda: "rounds from 2000 on are held" in said(), 90), said()
    c.kill("follower")
    c.trim_past(c.fed + 1000, "core", "twin")
    c.trim_past(4000, "core", "twin", run="core", logs="outputs")
    assert len(taken()) == 2
    (c.root / "broken").unlink()
    follower = c.start("follower")
    c.feed_to(c.fed + 50, "core", "twin")
    c.must("stop", "--run", RUN)
    assert follower.wait(180) == 0, said()

    last = status(c, RUN)["inputs"][0]["acked"] if CASE == "recording" else status(c, RUN)["outputs"][0]["saved"]
    bounds = [*range(0, last, EVERY), last]
    assert [ends(each) for each in taken()] == [list(pair) for pair in zip(bounds, bounds[1:])], taken()
    joined = b""
    for archive in taken():
        first, end = ends(archive)
        assert tl("audit", archive).stdout == (b"identical\n" if CASE == "guest" else b"intact\n")
        joined += tl("read", "--archive", archive, *LOG, "--from", first, "--to", end).stdout
    assert joined == (frames(0, last) if CASE == "recording" else
                      c.must("read", "--run", "twin", "out", "--follow", "--to", last))
    assert c.pins("sky") == c.pins("core") == []

    if CASE == "recording":
        assert b"no archive has rounds 2000 up to 3000" in c("import", taken()[1], taken()[3]).stderr
        c.must("import", *reversed(taken()[1:]), "--name", "back")
        assert c.must("read", "--run", "back", *LOG) == frames(EVERY, last)
        for host in "back", "sky":  # That one has trimmed all but its last rounds.
            c.must("submit", c.file(f"of-{host}", two_paths(64)), "--feeds-of", host,
                   "--from", last - 200, "--to", last)
        again, first = (c.must("read", "--run", f"of-{host}", "out", "--follow") for host in ("back", "sky"))
        assert again == first != b""

    second = taken()[1]
    assert tl("read", "--archive", second, *LOG, "--to", 2001).returncode == 2
    if CASE != "guest":
        assert b"nothing can be run again" in tl("replay", second).stderr
        other = ["out"] if CASE == "recording" else ["--feed", "dish"]
        assert b"has only" in tl("read", "--archive", second, *other).stderr
    piece = next(second.glob("*/*/*.frames"))
    piece.write_bytes(b"\xff" + piece.read_bytes()[1:-1] + b"\xff")
    for refusal in tl("audit", second), tl("read", "--archive", second, *LOG):
        assert (refusal.returncode, refusal.stdout) == (2, b"") and b"damaged" in refusal.stderr, refusal
