#!/usr/bin/python3
"""A week in miniature, with live packets. It upgrades with a machine off, takes a failed upgrade back, changes the key,
retires an antenna and adds two, changes the correlator's mode, and exports all the while. No sample is flagged, no
integration is missing, the orders go on by the antennas' names, and every span audits as identical.

`waiting`: instead, every agent dies and two stay off, so every feed waits. The switch that status prints gets
the samples of that wait into the next recording."""
# Cases: waiting
# Cores: 4
import calendar
import itertools
import os
import re
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from support.lab import FLAG, integrations, need, ok, sp, tl, until, vdif
from support.lab.releases import ReleaseLab

RATE, FRAME = 500, 256
START = int(time.time())
SOURCE = "tidelock receive --listen 239.10.0.$(echo {node} | tr -d a):7148 --station 1 --interface lo --sender 0.0.0.0"


def digitisers():
    year = time.gmtime(START).tm_year
    rest = [vdif(0, RATE, bytes((7 * i + antenna) % 23 for i in range(FRAME)))[8:] for antenna in range(6)]
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        for index in range(900 * RATE):
            time.sleep(max(0, START + index / RATE - time.time()))
            second, frame = divmod(index, RATE)
            stamp = struct.pack("<2I", START + second - calendar.timegm((year, 1, 1, 0, 0, 0)),
                                2 * (year - 2000) << 24 | frame)
            for antenna in range(1, 6):
                wire.sendto(stamp + rest[antenna], (f"239.10.0.{antenna}", 7148))


def design(name, antennas, *options):
    """Gives the output's round at which integration 0 begins to leave."""
    (c.root / "layout").write_text("".join(f"a{number} {3 * number} 0 0\n" for number in antennas))
    done = tl("correlator", "--layout", c.root / "layout", "--site=-30,21", "--dut1=0", "--bandwidth", 64000,
              "--channels", 8, "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(START)), *options)
    (c.root / name).write_bytes(ok(done, "correlator"))
    return int(found[1]) if (found := re.search(rb"take (\d+) \+", done.stderr)) else None


def now():
    return int((time.time() - START) * RATE)


def antennas(run):
    return [feed for feed in (c.status(run) or {}).get("inputs", []) if feed["name"] != "control"]


def has_standbys():
    return (feeds := antennas("sky")) and all(feed["standby"] for feed in feeds)


def catch_up(run):
    end = now()
    assert until(lambda: (x := c.status(run)) and x["outputs"][0]["saved"] > end, 120), c.status(run)


def follow(*runs):
    for run in runs:
        for name, *only in [[run], [f"only-{run}", "--only-outputs"]][:1 + ("core" in run)]:
            c.kill(f"follow-{name}")
            c.start(f"follow-{name}", [c.program, "export", c.root / "archives" / name, *c.at, "--run", run, *only,
                                       "--follow", "--every", "10s", "--then", 'test -f "$1/manifest.json"'])


def pause_for(steps):
    began = time.time()
    ok(c("pause"), "pause")
    steps()
    for name in on:
        c.restart(name)
    ok(c("pause", "--undo"), "undo")
    print(f"{steps.__name__}: paused for {time.time() - began:.1f} s", flush=True)
    follow("sky", "core")
    catch_up("core")
    assert c.status("sky")["retain"] == 100_000


def upgrade():
    c.program = new


def fail_to_upgrade():
    for name in on:
        c.restart(name, "/bin/false")


def change_key():
    (c.root / "new.key").write_bytes(os.urandom(32))
    ok(c("key", "change", "--to", c.root / "new.key"), "key change")
    c.at[-1] = str(c.root / "new.key")


def restart_receivers(machine):
    def pids():
        return [{each["pid"] for each in feed["receivers"] if each["listening"] and each["state"] == "hearing"
                 and Path(f"/proc/{each['pid']}").exists()} for feed in antennas("sky")]
    assert until(lambda: [len(each) for each in pids()] == [2] * 3, 90), c.status("sky")
    c.restart_receivers(machine)


def time_to_change():
    second = START + (now() // RATE + 25 | 1)  # Amid an integration of either correlator.
    return second, time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(second))


def archived(run, log, first, end):
    """Joins the spans."""
    joined = b""
    for archive in sorted((c.root / "archives" / run).iterdir()):
        own = [int(word) for word in archive.name.split("-")[1:]]
        if max(first, own[0]) < min(end, own[1]):
            joined += ok(tl("read", "--archive", archive, *log, "--from", max(first, own[0]), "--to", min(end, own[1])))
    return joined


def expect_samples(frames, rounds, what):
    assert (len(frames), frames.count(FLAG)) == (rounds * FRAME, 0), (what, frames.find(FLAG), frames.count(FLAG))


def go_on_after_a_wait():
    # What only the absent two have heard, no run can log.
    pairs = [{each["machine"] for each in feed["receivers"]} for feed in antennas("sky")]
    off = next(two for two in itertools.combinations(c.machines, 2) if all(pair - set(two) for pair in pairs))
    for name in c.machines:
        c.procs[name].kill()
        c.procs[name].wait()
    died = now()
    for name in set(c.machines) - set(off):
        c.restart(name)
    way_out = "tidelock switch --at now --next sky NAME GRAPH.toml --give-up"
    assert until(lambda: way_out in str(c.status("sky")), 90), c.status("sky")
    had = {feed["name"]: feed["acked"] for feed in antennas("sky")}
    need(until(lambda: now() > max(had.values()) + 10 * RATE, 60), "no time passes")
    ok(c("switch", "--at", "now", "--next", "sky", "sky2", c.root / "sky", "--give-up",
         "--next", "core", "core2", c.root / "core"))
    catch_up("core2")
    first, end = min(had.values()), c.status("core2")["outputs"][0]["saved"] - RATE
    assert {feed["first"] for feed in c.status("sky2")["inputs"]} == {first}
    for name in off:
        c.restart(name)
    # A closed feed may have logged more than status can show, and the receivers have let go of that too.
    for name, acked in had.items():
        kept = ok(c("read", "--run", "sky", "--feed", name, "--from", heard, "--follow"))
        seam = heard + len(kept) // FRAME
        assert acked <= seam <= died, (name, acked, seam, died)
        expect_samples(kept, seam - heard, f"the old {name}")
        expect_samples(ok(c("read", "--run", "sky2", "--feed", name, "--from", seam, "--to", end)), end - seam, name)


for line in "ip link set lo up multicast on", "ip route add 239.0.0.0/8 dev lo":
    need(sp.run(line.split()).returncode == 0, line)
threading.Thread(target=digitisers, daemon=True).start()
with ReleaseLab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.begin(5)
    new = c.next_release()
    recording = "--record", "--source", SOURCE, "--standby", "--flag-silent", 15
    design("sky", [1, 2, 3], *recording)
    design("sky2", [2, 3, 4, 5], *recording)
    slices = {"core": design("core", [1, 2, 3], "--integration", 40, "--control"),
              "core2": design("core2", [2, 3, 4, 5], "--integration", 200, "--control")}
    ok(c("submit", c.root / "sky", "--name", "sky", "--machines", 5, "--retain", 100_000))
    need(until(lambda: c.healthy() and has_standbys(), 90), c.status())
    heard = now()
    ok(c("submit", c.root / "core", "--name", "core", "--feeds-of", "sky", "--from", heard + 2 * RATE))
    catch_up("core")
    if "waiting" in sys.argv:
        sys.exit(go_on_after_a_wait())

    follow("sky", "core")
    ok(c("operate", "--run", "core", input=b"correct a3 gain=0\nscan now fieldB 200 -80\n"), "operate")
    on = c.switch_off("m4")
    need(until(has_standbys, 90), "it lacks a receiver")
    pause_for(fail_to_upgrade)
    pause_for(upgrade)
    pause_for(change_key)
    c.restart("m4")
    for name in on:  # Each is a rack.
        restart_receivers(name)
    catch_up("core")

    switch = ["switch", "--next", "sky", "sky2", c.root / "sky2", "--next", "core", "core2", c.root / "core2"]
    assert b"would get no more input" in c(*switch[:5], "--at", "now").stderr
    change, at = time_to_change()
    c.start("switch", [c.program, *switch, "--at", at, *c.at])
    c.await_log("switch", "run sky2 records")
    c.kill("switch")
    while b"has results beyond that time" in (done := c(*switch, "--at", at)).stderr:  # On a busy host.
        change, at = time_to_change()
    ok(done, "switch")
    states = [c.status(run)["state"] for run in ("sky", "core", "sky2", "core2")]
    assert states == ["done", "done", "running", "running"], states
    assert c.status("sky2")["retain"] == 100_000
    follow("sky2", "core2")
    catch_up("core2")
    for run in "sky2", "core2", "only-core2":
        c.await_log(f"follow-{run}", "it begins at round")
    end = c.status("core2")["outputs"][0]["saved"] - RATE
    for run in "core2", "sky2":
        ok(c("stop", "--run", run))
    for run in "sky", "core", "only-core", "sky2", "core2", "only-core2":
        assert c.procs[f"follow-{run}"].wait(180) == 0, (c.root / f"follow-{run}.log").read_text()[-1000:]
        for archive in (c.root / "archives" / run).iterdir():
            assert ok(tl("audit", archive), archive) == (b"identical\n" if run.startswith("core") else b"intact\n")

    change = (change - START) * RATE
    for number in 1, 2, 3:
        expect_samples(archived("sky", ["--feed", f"a{number}"], heard, change), change - heard, f"a{number}")
    for number in 2, 3, 4, 5:
        expect_samples(archived("sky2", ["--feed", f"a{number}"], change, end), end - change, f"the next a{number}")
    outputs = {run: archived(run, ["visibilities"], 0, 1 << 60) for run in ("core", "only-core", "core2", "only-core2")}
    assert outputs["core"] == outputs["only-core"] and outputs["core2"] == outputs["only-core2"]
    before = integrations(outputs["core"], slices["core"], 40, 8, 3)
    after = integrations(outputs["core2"], slices["core2"], 200, 8, 4)
    seam = change + 100
    assert list(before) == list(range(min(before), seam // 40)), (list(before)[-3:], seam)
    assert min(before) <= (heard + 2 * RATE) // 40 and (max(after) + 2) * 200 + slices["core2"] > end
    weights = {sums[3, 0, 1][1] for index, (_, sums) in before.items() if index > (heard + 2 * RATE) // 40}
    assert len(weights) == 1 and weights != {0}, f"some integration lacks samples: {weights}"
    last = after[max(after)][1]
    for index in range(seam // 200, max(after) + 1):  # Any earlier one is the guest's lead-in.
        field, sums = after[index]
        assert field == "fieldB" and [sums[3, i, i][0] != 0 for i in range(4)] == [True, False, True, True], sums
        assert sums[3, 0, 2][1] == last[3, 0, 2][1] > 0, f"integration {index} lacks samples"
