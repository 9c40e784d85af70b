#!/usr/bin/python3
"""docs/deploy.md, "Upgrading" and "Changing the key", while a digitiser sends. No round is flagged.

The other release is a copy of the program with the next wire version. One machine is off throughout, and comes back
with what it had. `back`: the new release is taken back. `key`: the key is changed too."""
# Cases: back, key
# Cores: 3
import json
import os
import shutil
import sys
import time
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, T, dish, etcdctl, flagged_rounds, need, ok, port, sp,
                         steady, until, write_graph)

CASE = sys.argv[1] if sys.argv[1:] else "upgrade"
MARK = b"tidelock wire: \0"
RETAIN = 1_000_000


def next_release() -> Path:
    code = bytearray(Path(T).read_bytes())
    need(code.count(MARK) == 1, "the program does not have its wire version just once")
    code[code.index(MARK) + len(MARK)] += 1
    (path := c.root / "next" / "tidelock").parent.mkdir()
    path.write_bytes(code)
    shutil.copymode(T, path)
    return path


def start(name: str, program: Path, key: Path) -> None:
    """As systemd does, this leaves the receivers' service alone."""
    if name in c.procs:
        c.procs[name].terminate()
        c.procs[name].wait()
    c.start(name, [program, "agent", "--etcd", c.url, "--key", key, "--name", name, "--dir", c.root / name,
                   "--listen", listen[name], "--no-receivers"])
    if f"{name}-receivers" not in c.procs:
        c.start(f"{name}-receivers", ["env", f"PORT={c.ports[name]}", T, "receivers", "--dir", c.root / name])


def give(program: Path, *words: object) -> sp.CompletedProcess:
    return sp.run([program, *map(str, words), *c.at], capture_output=True, timeout=120)


def status(program: Path) -> dict:
    done = give(program, "status", "--json")
    return json.loads(done.stdout) if done.returncode == 0 else {}


def acked(program: Path) -> int:
    return (status(program).get("inputs") or [{}])[0].get("acked", 0)


def await_log(name: str, text: str, count: int = 1) -> None:
    assert until(lambda: (c.root / f"{name}.log").read_text().count(text) >= count, 60), f"{name} did not say {text}"


def stored() -> tuple:
    files = {path: path.read_bytes() for name in on for folder in ("plans", "runs")
             for path in (c.root / name / folder).rglob("*") if path.is_file()}
    return files, ok(etcdctl(c, "get", "/tidelock/cluster", "--hex"))


with Lab() as c:
    c.cluster(0)
    old, new = Path(T), next_release()
    old_key = key = c.root / "key"
    c.machines = [f"m{i}" for i in range(4)]
    c.ports = {name: port() for name in c.machines}
    listen = {name: f"127.0.0.1:{port()}" for name in c.machines}
    for name in c.machines:
        start(name, old, key)
    write_graph(c, f"{RECEIVE} --hold 4", standby=True)
    ok(c("submit", c.graph, "--machines", 4, "--retain", RETAIN))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(before := steady(c, 90), "it does not settle")
    first = digitiser.sent
    off = next(name for name in c.machines if name not in (before["machines"][0], before["standby"]))
    on = [name for name in c.machines if name != off]
    c.kill(off)
    c.kill(f"{off}-receivers")
    need(until(lambda: f"machine {off} is down" in (c.status() or {}).get("problems", []), 60), "it is not missed")

    began = time.time()
    ok(c("pause"), "pause")
    for name in on:
        assert c.procs[name].wait(60) == 1
    refusal = c("status")
    assert refusal.returncode == 1 and b"paused" in refusal.stderr, refusal
    paused = stored()
    for name in on:
        start(name, new, key)
    for name in on:
        await_log(name, "this agent waits: the cluster is paused")
    assert stored() == paused, "an agent has written during the pause"
    refusal = c("pause", "--undo", "--wait", 2)
    assert refusal.returncode == 1 and b"wire version mismatch" in refusal.stderr, refusal

    program = old if CASE == "back" else new
    if CASE == "key":
        (key := c.root / "new.key").write_bytes(os.urandom(32))
        for _ in range(2):
            ok(give(program, "key", "change", "--to", key), "key change")
        assert b"wrong key" in c("status").stderr
        c.at[-1] = str(key)
    if CASE != "upgrade":
        for name in on:
            start(name, program, key)
    ok(give(program, "pause", "--undo"), "undo")
    end = digitiser.sent
    assert until(lambda: acked(program) > end, 90), status(program)
    print(f"{time.time() - began:.1f} s from `pause` until the feed had caught up")
    assert status(program)["retain"] == RETAIN

    start(off, old, old_key)
    if CASE == "key":
        assert c.procs[off].wait(60) == 1
        await_log(off, "wrong key")
    elif CASE == "upgrade":
        await_log(off, "this agent waits: the cluster has wire version")
        assert b"wire version" in c("status").stderr
    start(off, program, key)
    assert until(lambda: (now := status(program)) and not now["problems"], 120), status(program)
    assert b"nothing was changed" in ok(give(program, "pause", "--undo"))
    (third_key := c.root / "third.key").write_bytes(os.urandom(32))
    assert b"not paused" in give(program, "key", "change", "--to", third_key).stderr

    end = digitiser.sent
    assert until(lambda: status(program).get("outputs", [{}])[0].get("saved", 0) > end + PER_SECOND, 90)
    lost = flagged_rounds(lambda *words: give(program, *words), first)
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}"
    assert (verdict := ok(give(program, "audit", "--to", end))).startswith(b"identical"), verdict
