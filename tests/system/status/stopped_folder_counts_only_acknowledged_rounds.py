#!/usr/bin/env python3
"""`acked` counts finished rounds, so those can be read, and it never goes back; `status` and `read` work with `--dir` after the cluster has stopped.

`tidelock run` has five machines. One lags a little, as the slowest member may. The last batch has reached only the head when everything is killed, and one machine's folder is then lost.
`status` of the folder counts that batch as `acked`, though it never was and cannot be decoded, and `read` says that the feed "has lost every copy" of it. Once the cluster is started the count goes back,
and a sender that trusted it has thrown those frames away, and is refused for a gap. With `no-lag` the count was right. With `two-gone`, the folder of the member that lags is lost too.

StoredLog::find_end (linux/disk/stored_log.cpp) left out the member that lags as if it were gone, and may_have_been_saved still set one more denial aside: three losses, where a seal allows two."""
# Bug: 902
# Cases: no-lag, two-gone
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(3 * N * F); lags = sys.argv[1:] != ["no-lag"]
with Lab() as c:
    run = c.run("--machines", 5, "--rounds", 10**6); run.send_signal(signal.SIGINT); run.wait()  # That leaves a status in the folder.
    run = c.run("--machines", 5, "--rounds", 10**6)
    def send(end): sender.stdin.write(data[(end - N) * F:end * F]); sender.stdin.flush()
    def acked(end): need(until(lambda: f"acked {end}" in (c.root / "feed.log").read_text(), 60), "not acknowledged")
    def family(pid): return [pid, *(each for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split() for each in family(int(child)))]
    def freeze(pid): os.kill(pid, signal.SIGSTOP); need(until(lambda: all((task / "stat").read_text().rsplit(") ", 1)[1][0] == "T" for task in Path(f"/proc/{pid}/task").iterdir())), "stop")
    def size(m): return bytes_in(log_files(c.dir / m))
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE); send(N); acked(N); time.sleep(2)
    need(x := until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5 and x, 60), "not healthy")
    head, slow, gone, *rest = x["inputs"][0]["machines"]; pid = {m["name"]: m["pid"] for m in x["machines"]}; everything = family(run.pid)
    try:
        # The moment is drawn out: with etcd paused, the plan stays as it is.
        freeze(next(each for each in everything if Path(f"/proc/{each}/comm").read_text() == "etcd\n"))
        if lags: freeze(pid[slow])
        send(2 * N); acked(2 * N)
        if not lags: need(until(lambda: size(slow) == size(head), 30), "it lags")
        for m in slow, gone, *rest: freeze(pid[m])
        before = size(head); send(3 * N); need(until(lambda: size(head) > before, 30), "the head does not write")
    finally:
        for each in everything:
            with contextlib.suppress(ProcessLookupError): os.kill(each, signal.SIGKILL)
    power_off(c); shutil.rmtree(c.dir / gone)
    if "two-gone" in sys.argv: shutil.rmtree(c.dir / slow)
    need(x := until(lambda: (x := c.status()) and not any(m["up"] for m in x["machines"]) and x, 30), ("status", said(r := c("status", "--json")), r.stdout[:900])); shown = x["inputs"][0]["acked"]
    r = c("read", "--feed", "dish"); print(f"feed was told {2 * N}; the folder's status says {shown}; read: rc={r.returncode}, {len(r.stdout) // F} rounds, {said(r)}")
    c.run("--machines", 5, "--rounds", 10**6); need(x := until(lambda: (x := c.status()) and x["inputs"][0]["open"] and x, 60), "the feed stays closed")
    print("started again, status says", x["inputs"][0]["acked"])
    sys.exit(int(x["inputs"][0]["acked"] < shown or shown < 2 * N or r.stdout[:2 * N * F] != data[:2 * N * F] or b"lost" in r.stderr))
