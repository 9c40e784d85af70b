#!/usr/bin/python3
"""etcd is put back to a snapshot from before `key change`. The refusal names that, and its way out loses nothing."""
# Bug: 2901
import os
import shutil

from support.lab import F, etcdctl, need, ok, until
from support.lab.releases import ReleaseLab


def replace_etcd(snapshot=None):
    c.kill("etcd")
    shutil.rmtree(c.root / "etcd")
    if snapshot:
        ok(etcdctl(c, "snapshot", "restore", snapshot, "--data-dir", c.root / "etcd"), "restore")
    c.start("etcd")
    need(until(lambda: etcdctl(c, "get", "anything").returncode == 0, 60), "etcd does not start")


with ReleaseLab() as c:
    c.begin(3)
    ok(c("submit", c.graph, "--machines", 3))
    data = os.urandom(3000 * F)
    ok(c("feed", "dish", input=data[:1000 * F]))
    ok(etcdctl(c, "snapshot", "save", c.root / "snapshot"), "save")

    (new_key := c.root / "new.key").write_bytes(os.urandom(32))
    ok(c("pause"), "pause")
    ok(c("key", "change", "--to", new_key), "key change")
    c.at[-1] = str(new_key)
    for name in c.machines:
        c.restart(name)
    ok(c("pause", "--undo"), "undo")
    ok(c("feed", "dish", "--from", 1000, input=data[1000 * F:2000 * F]))

    replace_etcd(c.root / "snapshot")
    refusal = c("recover", "--machines", 3)
    for words in b"snapshot from before `tidelock key change`", b"start it empty":
        assert refusal.returncode == 1 and words in refusal.stderr, refusal
    c.restart("m0")
    assert c.procs["m0"].wait(60) == 1

    replace_etcd()
    c.restart("m0")
    assert c("recover", "--machines", 3).returncode == 0
    assert c("feed", "dish", "--from", 2000, input=data[2000 * F:]).returncode == 0
    assert c("read", "--feed", "dish").stdout == data
