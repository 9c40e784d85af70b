#!/usr/bin/env python3
""""Killing, pausing, cutting off or restarting a node may cost time", and the graph "mends failures with no operator" (docs/promises.md).

A machine's links take 60% of its free memory, so the graph starts and runs. One node on another machine is killed. The run never goes on:
it rewinds once a second for ever, and status says that the machine lacks memory. All that it lacks is held by the run's own nodes."""
# Bug: 194
import sys
sys.dont_write_bytecode = True
from support.lab import *

SPARE = 1000 << 20
def held(group):
    regions = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            for fd in Path(f"/proc/{pid}/fd").iterdir() if os.getpgid(int(pid)) == group else ():
                if "tidelock-region" in os.readlink(fd): s = fd.stat(); regions[s.st_ino] = s.st_blocks * 512
    return sum(regions.values())

with Lab() as c:
    node = lambda name, stage, machine: f'[[node]]\nname = "{name}"\nstage = "{stage}"\nparams = {{ seed = 1 }}\nmachine = "{machine}"\n'
    c.graph.write_text('name = "g"\nrate = 4000\n' + node("a", "noise", "m1") + node("b", "mix", "m1") + node("c", "mix", "m2") +
                       '[[link]]\nfrom = "a"\nto = "b"\nframe = 65536\nbound = 9600\n[[link]]\nfrom = "b"\nto = "c"\n[[output]]\nname = "out"\nfrom = "c"\nframe = 4\n')
    meminfo = open(c.root / "meminfo", "w")
    def publish(used): meminfo.seek(0); meminfo.write(f"MemAvailable: {(SPARE - used) >> 10:12} kB\n"); meminfo.flush()
    publish(0); c.cluster(0); c.agent("m0"); c.agent("m2")
    m1 = c.agent("m1", pre=["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', meminfo.name])
    def keep_publishing():
        while m1.returncode is None: publish(held(m1.pid)); time.sleep(.05)
    threading.Thread(target=keep_publishing, daemon=True).start()
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: c.saved() > 12000, 40), "it does not run"); x = c.status()
    need(x["rewinds"] == 0 or not x["problems"], "a rewind came first")
    print(f"running: saved {c.saved()}, regions on m1 hold {held(m1.pid) >> 20} of {SPARE >> 20} MiB; problems: {x['problems']}")
    os.kill(next(n["pid"] for n in x["nodes"] if n["name"] == "c"), signal.SIGKILL); time.sleep(2); before = c.saved()
    goes_on = until(lambda: time.sleep(1) or c.saved() > before + 1000, 60); x = c.status()
    print(f"up to 60 s after killing node c on m2: saved {before} -> {c.saved()}, {x['rewinds']} rewinds; problems: {x['problems']}")
    sys.exit(int(not goes_on))
