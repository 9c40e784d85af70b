#!/usr/bin/python3
"""Promise (A8, A7, R5): an export that exits 0 can be audited, and has the input as it was fed; no client is given rounds of two
versions of a run.

Steps: etcd and the three disks are snapshotted at round 100. The run goes on to round 4000, and is exported. During the export the cluster
fails. It is put back to the snapshots, and fed other samples, while the export is paused (with `awake`: while it waits). The export then
goes on, signs pieces of both histories, and exits 0. With `again` it is killed and given again instead, and is refused.

Cause: cli/archive/export.cpp, check_history, compares with the plan of the export's own view. That view does not adopt a plan of another
history, so the old plan is compared with itself. The pieces are read by workers, which have views of their own."""
# Bug: 562
from support.lab import *

FRAME, ROUNDS = 16384, 4000
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}"))
    first = os.urandom(ROUNDS * FRAME); second = first[:100 * FRAME] + os.urandom((ROUNDS - 100) * FRAME)

    def feed(data, begin, end):
        need(c("feed", "dish", "--from", begin, input=data[begin * FRAME:end * FRAME]).returncode == 0, "feed")
        need(until(lambda: c.saved() >= end), "not saved")

    c.cluster(3); parts = ["etcd", *c.machines]
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(first, 0, 100); time.sleep(3)
    for part in parts: c.sig(part, signal.SIGSTOP)
    for part in parts: sp.run(["cp", "-a", "--sparse=always", c.root / part, c.root / f"{part}.snapshot"], check=True)
    for part in parts: c.sig(part, signal.SIGCONT)
    feed(first, 100, ROUNDS)

    archive = c.root / "archive"; notes = archive / "unfinished/notes"
    export = c.start("export", [T, "export", archive, *c.at, "--piece-mib", 1, "--quick"])
    while export.poll() is None and not (notes.exists() and notes.read_bytes().count(b"\n") >= 16): time.sleep(.001)
    c.sig("export", signal.SIGSTOP); need(notes.exists() and notes.read_bytes().count(b"\n") < 100, "the export was too quick")
    for part in parts: c.kill(part)
    if "awake" in sys.argv: c.sig("export", signal.SIGCONT)
    if "again" in sys.argv: c.kill("export")
    time.sleep(.5)
    for part in parts: shutil.rmtree(c.root / part); (c.root / f"{part}.snapshot").rename(c.root / part)
    for part in parts: c.start(part)
    need(until(c.healthy), "the restored cluster does not go on"); feed(second, 100, ROUNDS)
    if "again" in sys.argv: export = c.start("export")
    c.sig("export", signal.SIGCONT); until(lambda: export.poll() is not None, 40)
    print("export:", export.poll(), (c.root / "export.log").read_text()[-500:])
    if export.poll() != 0: sys.exit(0)
    held = b"".join(p.read_bytes() for p in sorted((archive / "inputs/dish").glob("*.frames")))
    audit = tl("audit", archive); print("audit:", audit.returncode, audit.stdout.decode())
    print("its input is the first history's:", held == first, "; the second's:", held == second)
    sys.exit(0 if audit.returncode == 0 and held in (first, second) else 1)
