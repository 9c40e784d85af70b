#!/usr/bin/env python3
"""checker/promises/PROMISES.md, N2, E3 and P12; docs/runs.md: `tidelock run` recovers its etcd as it starts, and the same command resumes the run.

A folder of five machines has lost its etcd and one machine's folder. `run` starts all five, recovers, and then may exit 2 with "run g can be read, but takes no more input, since the
disks of m2 may have later rounds; start it ... or go on as a new run". That is false: m2 is up, and the same command again goes on. It takes only that m2 is a little slower than the client,
so here its agent is paused for 60 ms at a time. With the argument `plain` it is not; with `whole`, m2 keeps its folder.

Cause: `recover` is answered as soon as the phase is normal. A swapped disk that is missing alone is given up only after that, once its machine has reported on the new map
(Recovery::note_holdings). RequestHandler::apply_submit refuses in between, by awaits_disks, where it should wait."""
# Bug: 763
import sys
sys.dont_write_bytecode = True
from support.lab import *

def agent_of(run, name):
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{run.pid}/task").iterdir():
            for pid in (task / "children").read_text().split():
                if f"\0--name\0{name}\0".encode() in Path(f"/proc/{pid}/cmdline").read_bytes(): return int(pid)

with Lab() as c:
    options = ["--machines", 5, "--rounds", 10**6]
    run = c.run(*options); feed(c, os.urandom(100 * F), 0); need(until(c.healthy, 60), "a clean status")
    run.terminate(); run.wait(); copy(c.dir, c.root / "kept"); log = c.root / "run.log"
    for attempt in range(1, 9):
        copy(c.root / "kept", c.dir); shutil.rmtree(c.dir / "etcd"); log.unlink()
        if "whole" not in sys.argv: shutil.rmtree(c.dir / "m2")
        run = c.run(*options, wait=False); end = time.time() + 90
        while run.poll() is None and "watch it at" not in log.read_text():
            need(time.time() < end, "run neither started nor ended")
            if "plain" not in sys.argv and time.time() < end - 70 and (pid := agent_of(run, "m2")):
                with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGSTOP); time.sleep(.06); os.kill(pid, signal.SIGCONT)
            time.sleep(.004)
        if "watch it at" not in log.read_text():
            print(f"attempt {attempt}: run exited {run.returncode}: {log.read_text()}"); need("takes no more input" in log.read_text(), "it ended for another reason"); sys.exit(1)
        run.terminate(); run.wait()
    print("it went on every time")
