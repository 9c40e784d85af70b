#!/usr/bin/python3
"""Promise (A8, A7, R5): an export that exits 0 can be audited, and is `identical`, also if it was interrupted and resumed; it has
the input as it was fed; no client is given rounds of two versions of a run.

Steps: a folder is backed up early in a run. The run ends, and its export is interrupted. The folder is put back from the
backup, and the run is fed other samples. The same export command then keeps the pieces of the lost history, adds the rest from
the new one, signs the mixture and exits 0. With the argument `same`, the same samples are fed again, and all is well.

Cause: the notes of an unfinished export name only the run's id and the span (cli/archive/export.cpp, Export::run), and
read_back compares a piece with the notes, never with the run. Two histories of a run, and two copies of a folder, have one id."""
# Bug: 521
from support.lab import *

SAME = "same" in sys.argv
FRAME, ROUNDS = 16384, 4000
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}"))
    first = os.urandom(ROUNDS * FRAME)
    second = first if SAME else first[:100 * FRAME] + os.urandom((ROUNDS - 100) * FRAME)

    def feed(data, begin, end):
        need(c("feed", "dish", "--from", begin, input=data[begin * FRAME:end * FRAME]).returncode == 0, "feed")

    c.run("--rounds", ROUNDS); feed(first, 0, 100); c.sig("run", signal.SIGTERM); c.procs["run"].wait(30)
    shutil.copytree(c.dir, c.root / "backup", symlinks=True)
    c.run("--rounds", ROUNDS); feed(first, 100, ROUNDS); need(c.procs["run"].wait(60) == 0, "run")

    archive = c.root / "archive"
    command = [T, "export", archive, *c.at, "--piece-mib", 1]
    notes = archive / "unfinished/notes"
    for _ in range(10):
        shutil.rmtree(archive, ignore_errors=True); export = c.start("export", command)
        with contextlib.suppress(FileNotFoundError):
            while export.poll() is None and not (notes.exists() and notes.read_bytes().count(b"\n") >= 16): time.sleep(.001)
        c.kill("export")
        if notes.exists() and notes.read_bytes().count(b"\n") < 100: break
    else: need(False, "the export was never interrupted")

    shutil.rmtree(c.dir); (c.root / "backup").rename(c.dir)
    c.run("--rounds", ROUNDS); feed(second, 100, ROUNDS); need(c.procs["run"].wait(60) == 0, "run")
    again = tl(*command[1:]); print("export:", again.returncode, again.stderr.decode()[-400:])
    if again.returncode != 0: sys.exit(0)
    held = b"".join(p.read_bytes() for p in sorted((archive / "inputs/dish").glob("*.frames")))
    audit = tl("audit", archive); print("audit:", audit.returncode, audit.stdout.decode())
    print("its input is the first history's:", held == first, "; the second's:", held == second)
    sys.exit(0 if audit.returncode == 0 and held == second else 1)
