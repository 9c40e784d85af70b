#!/usr/bin/env python3
"""docs/deploy.md: a run "that is resumed or audited after an upgrade gives the same bytes". Since bug 161 the folders and the etcd of c29404f were refused.

tests/support/kept/folder-3.tar.xz is what `leave_behind` made with that program: a finished run and its replay, a deleted one, a stopped one with --retain, a pin that
trimming has passed and input beyond its output, one that lost its power, and a correlator, whose stages have gained parameters since.
All must be there after the upgrade, and the last three must go on.
The cluster is started by `run`, or as in the guide by `agents`, or by those with an `empty` etcd. With TIDELOCK_BEFORE, that program makes the folder afresh."""
# Bug: 525
# Cases: agents, empty, correlator, running
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab import processes
import fcntl

F = 16; DATA = random.Random(525).randbytes(12000 * F)
ONE_FEED = GRAPH.replace("frame = 256", f"frame = {F}").replace("rate = 2000\n", "")
TWO_FEEDS = ONE_FEED + '[[node]]\nname = "late"\nstage = "input"\n[[link]]\nfrom = "late"\nto = "sum"\n'
OPTIONS = ["--retain", 2000, "--checkpoint-every", 250]
SKY = ["--name", "sky", "--synthetic", 1, "--rate", "max", "--rounds"]
def rounds(first, end): return DATA[first * F:end * F]
def ok(r): assert r.returncode == 0, (r.args, r.stderr); return r.stdout
def send(run, node, first, end): ok(c("feed", node, "--run", run, "--from", first, input=rounds(first, end)))
def read(run, *words): return ok(c("read", "--run", run, *words))
def saved(run): return (x := status(c, run)) and x["outputs"] and x["outputs"][0]["saved"] or 0

def leave_behind():
    c.run("--name", "cut"); ok(c("submit", two, *OPTIONS)); ok(c("pin", "--from", 500, "--to", 1000, "--name", "burst"))
    for first in range(0, 8000, 500): send("g", "dish", first, first + 1500); send("g", "late", first, first + 500); time.sleep(.3)
    need(until(lambda: saved("g") >= 8000 and status(c, "g")["inputs"][0]["first"] > 2000), "not trimmed"); ok(c("stop", "--run", "g"))
    for name in ("whole", "gone"):
        ok(c("submit", c.graph, "--name", name, "--rounds", 1000)); send(name, "dish", 0, 1000); need(until(lambda: runs(c)[name] == "done"), name)
    sky.write_bytes(ok(tl('correlator', "--site=-30.711,21.4439,1050", "--start", "2027-03-01T03:00:00", "--frequency", 1.4e9, "--centre=200,-40", "--inputs", 2, "--radius", 20,
                          "--bandwidth", 128e3, "--channels", 4, "--integration", 128)))
    ok(c("submit", sky, *SKY, 300)); need(until(lambda: runs(c)["sky"] == "done"), "sky")
    (c.dir / "sky.out").write_bytes(ok(tl("reference", sky, "--synthetic", 1, "--rounds", 600, "--output", status(c, "sky")["outputs"][0]["name"])))
    ok(c("delete", "--run", "gone")); ok(c("replay", "--run", "whole", "--name", "again")); time.sleep(15)  # Until they are closed.
    send("cut", "dish", 0, 3000); need(until(lambda: saved("cut") >= 3000), "not saved"); power_off(c); time.sleep(1)

def undisturbed(graph, *feeds):
    with Lab() as fresh:
        fresh.graph.write_text(graph); run = fresh.run("--rounds", 12001)
        for feed in feeds: ok(fresh("feed", feed, input=DATA))
        return ok(fresh("read", "out", "--to", 12000, "--follow"))

def check_all_is_there():
    assert runs(c).keys() == {"cut", "g", "sky", "whole", "again"}, runs(c)
    assert read("whole", "out") == read("again", "out") == expected["one"][:1000 * F] and read("cut", "out", "--to", 3000) == expected["one"][:3000 * F]
    assert read("g", "--feed", "dish", "--from", 500, "--to", 1000) == rounds(500, 1000) and read("g", "out", "--from", 500, "--to", 1000) == expected["two"][500 * F:1000 * F]

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    two = c.root / "two.toml"; c.graph.write_text(ONE_FEED); two.write_text(TWO_FEEDS)
    c.dir = c.root / "night"; sky = c.dir / "sky.toml"; c.at = ["--dir", str(c.dir)]
    if "TIDELOCK_BEFORE" in os.environ: processes.T = os.environ["TIDELOCK_BEFORE"]; leave_behind(); processes.T = T
    else: need(sp.run(["tar", "-xf", "tests/support/kept/folder-3.tar.xz", "--no-same-owner", "-C", c.root]).returncode == 0, "tar")
    if "pack" in sys.argv: sys.exit(sp.run(["tar", "-cSJf", "folder-3.tar.xz", "--exclude=sockets", "--exclude=0.tmp", "-C", c.root, "night"]).returncode)
    if "running" in sys.argv:  # The earlier program still holds the folder.
        fcntl.flock(os.open(c.dir, os.O_RDONLY), fcntl.LOCK_EX)
        sys.exit(int(not all("wire version 7" in said(c(*words, timeout=30)) for words in (["status"], ["read", "out"], ["stop"]))))
    if 'correlator' in sys.argv:
        if tl('correlator', "--help").returncode != 0: sys.exit(77)
        text = sky.read_text(); sky.write_text(text.replace("telescope = ", "settling = 7, telescope = "))
        refused = tl("run", sky, *c.at, *SKY, 600); assert refused.returncode == 2 and b"another graph" in refused.stderr, refused
        for last, remark in ((450, ""), (600, "# A remark.\n")): sky.write_text(remark + text); ok(tl("run", sky, *c.at, *SKY, last, timeout=120))
        sys.exit(int(read("sky", status(c, "sky")["outputs"][0]["name"]) != (c.dir / "sky.out").read_bytes()))
    expected = {"one": undisturbed(ONE_FEED, "dish"), "two": undisturbed(TWO_FEEDS, "dish", "late")}

    def times(): return {path: path.stat().st_mtime_ns for path in c.dir.rglob("*")}
    before = times(); check_all_is_there(); assert read("g", "--feed", "dish", "--from", 7900) == rounds(7900, 9000) and status(c, "g")["problems"] == []
    ok(c("export", c.root / "archive", "--run", "whole")); assert ok(tl("audit", c.root / "archive")) == b"identical\n" and times() == before

    def start():
        if not sys.argv[1:]: return c.run("--name", "cut")
        url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); c.at = ["--etcd", url, "--key", str(c.dir / "key")]
        c.start("etcd", ["etcd", "--data-dir", c.dir / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
        for m in ("m0", "m1", "m2"): c.start(m, [T, "agent", *c.at, "--name", m, "--dir", c.dir / m, "--listen", "127.0.0.1:0"])
        assert until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == 3, 60)
    if "empty" in sys.argv: shutil.rmtree(c.dir / "etcd")
    start()
    if "empty" in sys.argv: ok(c("recover", "--machines", 3))
    check_all_is_there(); send("cut", "dish", 2900, 5000)
    ok(c("submit", two, *OPTIONS)); send("g", "late", 8000, 12000); send("g", "dish", 8900, 12000)
    assert until(lambda: saved("g") >= 12000 and saved("cut") >= 5000, 60)
    power_off(c); time.sleep(1); start()  # What was written since must stand by itself.
    check_all_is_there(); assert read("cut", "out", "--to", 5000) == expected["one"][:5000 * F] and read("g", "out", "--from", 10500, "--to", 12000) == expected["two"][10500 * F:]
    for run, *span in (["cut"], ["whole"], ["g", "--from", 500, "--to", 1000]): assert ok(c("audit", "--run", run, *span, timeout=120)).startswith(b"identical")
    assert until(lambda: (x := status(c, "g")) and not x["problems"], 60), status(c, "g")
    ok(c("delete", "--run", "again")); ok(c("delete", "--run", "whole")); assert runs(c).keys() == {"cut", "g", "sky"}
