#!/usr/bin/python3
"""`export --follow` is interrupted while its command removes an archive, and is given again with a later end.
The command gets only whole archives, and the later rounds are held from the start."""
# Bug: 2900, 2905
from support.lab import T, status, tl, until
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--machines", 3, "--retain", 1000)
    (tape := c.root / "tape").mkdir()
    go = c.root / "go"
    export = [T, "export", c.root / "night", *c.at, "--run", "sky", "--follow", "--every", 100]
    c.feed_to(300)
    first = c.start("first", [*export, "--to", 200, "--then", 'rm -r "$1"/inputs; kill -9 $PPID'])
    assert first.wait(90) == -9

    second = c.start("second", [*export, "--to", 300, "--then", f'test -e {go} && mv "$1" {tape}'])
    assert until(lambda: "it goes on from round 0" in (c.root / "second.log").read_text(), 60)
    assert max(pin["to"] for pin in status(c, "sky")["pins"]) == 300
    go.mkdir()
    assert second.wait(120) == 0
    assert [tl("audit", archive).stdout for archive in tape.iterdir()] == [b"intact\n"] * 3
    assert c.pins("sky") == []
