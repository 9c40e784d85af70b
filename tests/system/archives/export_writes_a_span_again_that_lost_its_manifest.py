#!/usr/bin/python3
"""`export --follow` is interrupted when its command has removed an archive's manifest. Given again, it goes on."""
# Bug: 2908
from support.lab import T, tl
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--machines", 3, "--retain", 1000)
    (tape := c.root / "tape").mkdir()
    export = ["export", c.root / "night", "--run", "sky", "--follow", "--every", 100, "--to", 200, "--then"]
    c.feed_to(200)
    assert c.start("first", [T, *export, 'rm "$1"/manifest.json; kill -9 $PPID', *c.at]).wait(90) == -9

    c.must(*export, f'mv "$1" {tape}', timeout=120)
    assert [tl("audit", archive).stdout for archive in tape.iterdir()] == [b"intact\n"] * 2
    assert c.pins("sky") == []
