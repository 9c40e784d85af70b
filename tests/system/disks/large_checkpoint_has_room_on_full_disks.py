#!/usr/bin/env python3
"""963, with a state of 8 MiB. With `--retain` a run needs only so much room.

Another program fills the disks while the graph is far beyond its last checkpoint. The next does not fit the 2 MiB that are set aside, so the input that has been read is
never trimmed. With `restart`, every agent is restarted on its full disk; with `first` likewise, and the run has no checkpoint yet. It needs `unshare`, and mounts small file systems of its own."""
# Bug: 968
# Cases: restart, first
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, FIRST, UNWATCHED, N = 4096, 4 if "first" in sys.argv else 1000, 45000, 90000
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 2048 }").replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 10000") + f"frame = {F}\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    def send(end):
        def write():
            with contextlib.suppress(OSError, ValueError): feeder.stdin.write(data[send.end * B:end * B]); feeder.stdin.flush(); send.end = end
        (thread := threading.Thread(target=write, daemon=True)).start(); return thread
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        data, send.end = memoryview(os.urandom(1000 * B) * (N // 1000)), 0
        c.cluster(0)
        c.agent("boss", post=["--coordinate-only"]); need(until(lambda: "now coordinates" in (c.root / "boss.log").read_text(), 60), "boss")
        for i in range(3): c.agent(f"m{i}")
        r = c("submit", c.graph, "--machines", 4, "--retain", 1000, "--rounds", N); need(r.returncode == 0, r.stderr)
        feeder = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE)
        send(FIRST).join(60)
        def is_unwatched():  # A log that was being sealed just then stays closed, and so it tries again.
            need(until(lambda: c.saved() >= FIRST and c.healthy(), 60), "not healthy")
            c.kill("etcd"); c.kill("boss")
            if not hasattr(send, "rest"): send.rest = send(UNWATCHED)
            return until(lambda: sum(bytes_in(log_files(d, 1)) >= 40000 * F for d in disks) >= 2, 40)
        for tries in range(3):
            if ok := is_unwatched(): break
            c.start("etcd"); c.start("boss")
        need(ok, "the graph did not go on"); send.rest.join(30)
        for disk in disks:
            with open(disk / "other", "wb", buffering=0) as f, contextlib.suppress(OSError):
                while True: f.write(bytes(1 << 20))
        threading.Thread(target=lambda: (send.rest.join(), send(N)), daemon=True).start()
        c.start("etcd")
        for disk in disks * bool({"restart", "first"} & set(sys.argv)): c.kill(disk.name); c.start(disk.name)
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status, 60), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {last} of {N}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
