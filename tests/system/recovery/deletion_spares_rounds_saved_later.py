#!/usr/bin/env python3
"""Promise 2, and docs/runs.md: a deletion "covers only what came before", and two versions of a run are both kept.

Two of four machines delete a run while the other two are off. etcd is put back to a snapshot, and the other two, which cannot know better, resume
the run and save more. When all four meet, `recover` deletes everything, with no message. It happens in two cases:
  - `no feed`: with true clocks, for any run without a feed, since only the epochs of feeds are weighed;
  - `fast clock`: for a run with a feed, if the clock of the machine that took the deletion was an hour fast. That loses acknowledged input.
`true clocks` is the control, and holds. Needs etcdctl and cc."""
# Bug: 122
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 2000; data = os.urandom(2 * N * F)
FAST = """int clock_gettime(clockid_t id, struct timespec* t) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t);
  if (id == CLOCK_REALTIME) t->tv_sec += 3600;
  return result;
}"""

def is_lost(case):
    fed = case != "no feed"
    with Lab() as c:
        if not fed: c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }'))
        c.cluster(4); need(c("submit", c.graph, "--machines", 4, "--rounds", N).returncode == 0, "submit")
        if fed: feed(c, data[:N * F], 0)
        need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"]), "not done"); time.sleep(4)
        power_off(c, c.machines); ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
        clock = ["env", f"LD_PRELOAD={preload(c, FAST)}"] if case == "fast clock" else []
        for m in ("m0", "m1"): c.agent(m, pre=clock)
        need(until(lambda: c("delete", "--run", "g").returncode == 0), "delete"); power_off(c)
        shutil.rmtree(c.root / "etcd"); ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
        for name in ("etcd", "m2", "m3"): c.start(name)
        need(c("submit", c.graph, "--machines", 2, "--rounds", 2 * N).returncode == 0, "resume")
        if fed: feed(c, data[N * F:], N)
        need(until(lambda: c.saved() >= 2 * N), "not saved"); what = ["--feed", "dish"] if fed else ["out"]
        before = c("read", *what, "--from", N).stdout; need(len(before) == N * F, "read")
        for m in ("m0", "m1"): c.agent(m)
        need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended")
        r = c("recover", "--machines", 4); need(r.returncode == 0, r.stderr)
        kept = until(lambda: any(c("read", *what, "--from", N, "--run", name, timeout=15).stdout == before for name in runs(c) or []), 8)
        print(f"{case}: rounds {N} to {2 * N}, saved after the deletion, are {'kept' if kept else 'GONE'}; runs: {runs(c)};",
              f"log files left: {sum(len(log_files(c.root / m)) for m in c.machines)}; recover said: {r.stdout.decode().split(chr(10))[:3]}")
        return not kept

sys.exit(int(any([is_lost(case) for case in sys.argv[1:] or ["no feed", "fast clock"]])))
