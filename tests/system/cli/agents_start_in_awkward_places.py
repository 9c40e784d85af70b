#!/usr/bin/env python3
"""Names with several addresses, a name that is taken, a clock that is set back, and what `run` finds around it."""
# Bug: 2540
import os
import subprocess
import sys
import time

from support.lab import Lab, T, need, port, preload, sh, until

HOSTS = "127.0.0.1 localhost\n127.0.3.1 store\n127.0.0.1 store\n127.0.3.1 silent\n127.0.2.1 silent\n" \
        "127.0.1.2 refusing\n127.0.2.2 refusing\n"
STEP_BACK = """int clock_gettime(clockid_t id, struct timespec *now) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, now);
  if (id == CLOCK_REALTIME && access("MARK", F_OK) == 0) now->tv_sec -= 3600;
  return result;
}"""

if os.geteuid() != 0:
    sys.exit(77)
if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
sh("ip", "link", "set", "lo", "up")
with Lab() as c:
    for name, text in {"hosts": HOSTS, "nsswitch.conf": "hosts: files\n", "host.conf": "multi on\n"}.items():
        (c.root / name).write_text(text)
        sh("mount", "--bind", c.root / name, f"/etc/{name}")
    sh("nft", "add table inet t; add chain inet t c { type filter hook input priority 0; }; "
              "add rule inet t c ip daddr 127.0.3.1 drop")

    run = ["prlimit", f"--as={8 << 30}", T, "run", c.graph, "--dir", c.root / "night", "--rounds", "9", "--synthetic=1"]
    done = subprocess.run(run, env=os.environ | {"ETCD_NAME": "other"}, capture_output=True, timeout=120)
    assert done.returncode == 0, done.stderr

    c.cluster(0)
    c.at[1] = c.url.replace("127.0.0.1", "store")
    agent = ["--name", "m9", "--dir", c.root / "m9", "--listen"]
    assert c("agent", *agent, "unknown:7420").returncode == 1
    assert c("agent", *agent, "127.0.0.1:0", "--advertise", "127.0.0.1:7420").returncode == 2

    shim = preload(c, STEP_BACK.replace("MARK", str(c.root / "stepped")))
    for name, host, address in ("m0", "localhost", "0.1"), ("m1", "silent", "2.1"), ("m2", "refusing", "2.2"):
        c.start(name, ["env", f"LD_PRELOAD={shim}", T, "agent", *c.at, "--name", name, "--dir", c.root / name,
                       "--listen", f"127.0.{address}:{port()}", "--advertise", host])
        need(until(lambda: (x := c.status()) and any(m["name"] == name for m in x["machines"]), 60), name)
    assert c("submit", c.graph, "--machines", 3, "--rate", 100, "--synthetic", 1).returncode == 0
    assert until(lambda: c.healthy() and c.saved() > 100, 60), c.status()

    c.start("twin", [T, "agent", *c.at, "--name", "m1", "--dir", c.root / "twin", "--listen", "127.0.0.1:0"])
    (c.root / "stepped").touch()
    time.sleep(2)
    before = until(c.saved)
    assert until(lambda: c.saved() > before + 300, 60), "the feed stands since the clock was set back"
    assert until(lambda: "the agent at silent:" in (c.root / "twin.log").read_text(), 60), "the twin says nothing"
