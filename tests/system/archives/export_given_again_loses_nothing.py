#!/usr/bin/python3
"""`export --follow` is interrupted while its command removes an archive, and is given again with a later end.
The command gets only whole archives, and the later rounds are held from the start.

`others`: no other exporter takes its pin, whether it is given the same folder, or another disk at the same path.
`differs`: a span that has failed its check fails it again, and is never handed over."""
# Bug: 2900, 2905, 4206, 4304, 4704
# Cases: others, differs
import subprocess
import sys

from support.lab import T, status, tl, until
from support.lab.guests import GuestLab

STAMP = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Stamp : tidelock::Stage {
  explicit Stamp(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = getpid(); }
};
TIDELOCK_PLUGIN({.name = "stamp", .inputs = {1, 1}, .ports = {1, 1}, .make = tidelock::make<Stamp>})
"""


def meet_others() -> None:
    night = c.root / "night"
    export = ["export", night, "--run", "sky", "--follow", "--every", 100]
    c.start("first", [T, *export, "--then", "false", *c.at])
    assert until(lambda: "rounds from 0 on are held" in (c.root / "first.log").read_text(), 90)
    own = c.pins("sky")
    assert b"another `export --follow`" in c(*export, "--to", 100).stderr
    c.kill("first")
    assert b"has yet to deal with the rounds from 0 on" in c(*export, "--from", 100, "--to", 200).stderr

    night.rename(c.root / "away")
    c.must(*export, "--to", 200, "--then", 'rm -r "$1"', timeout=120)
    assert c.pins("sky") == own
    night.rmdir()
    (c.root / "away").rename(night)
    c.must(*export, "--to", 100, timeout=120)
    assert c.pins("sky") == [own[0].removesuffix("-0") + "-100"]


def fail_the_check() -> None:
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "stamp.so"],
                   input=STAMP, text=True, check=True)
    c.must("submit", c.file("core", """plugins = ["stamp.so"]
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input" }, { name = "stamp", stage = "stamp" }]
link = [{ from = "dish", to = "stamp" }]
output = [{ name = "out", from = "stamp" }]
"""), "--feeds-of", "sky")
    for _ in range(2):
        done = c("export", c.root / "night", "--run", "core", "--follow", "--every", 200, "--to", 200, "--trust-code",
                 "--then", f'mv "$1" {tape}', timeout=120)
        assert done.returncode == 1 and b"other bytes" in done.stderr, done
    assert list(tape.iterdir()) == [] and len(c.pins("core")) == 1


with GuestLab() as c:
    c.cluster(3)
    c.record("--machines", 3, "--retain", 1000)
    (tape := c.root / "tape").mkdir()
    go = c.root / "go"
    export = [T, "export", c.root / "night", *c.at, "--run", "sky", "--follow", "--every", 100]
    c.feed_to(300)
    if sys.argv[1:]:
        sys.exit({"others": meet_others, "differs": fail_the_check}[sys.argv[1]]())
    first = c.start("first", [*export, "--to", 200, "--then", 'rm -r "$1"/inputs; kill -9 $PPID'])
    assert first.wait(90) == -9

    second = c.start("second", [*export, "--to", 300, "--then", f'test -e {go} && mv "$1" {tape}'])
    assert until(lambda: "it goes on from round 0" in (c.root / "second.log").read_text(), 60)
    assert max(pin["to"] for pin in status(c, "sky")["pins"]) == 300
    go.mkdir()
    assert second.wait(120) == 0
    assert [tl("audit", archive).stdout for archive in tape.iterdir()] == [b"intact\n"] * 3
    assert c.pins("sky") == []
