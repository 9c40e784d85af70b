#!/usr/bin/env python3
"""401: a cluster cannot have `export` write outside the archive. docs/archive.md has the agents' user write in the archive's folder.

That user makes `code` in the unfinished archive a link to a closed folder of the exporter's. `export` follows it, and replaces the exporter's own graph.toml with the
cluster's, and puts the cluster's code beside it. `--scatter` only serves to leave the archive unfinished for a while. With `notes` the link is where the export's notes are drafted. With `no-link` all is well. Must be run as root, to play the other user.

ArchiveFolder::draft (linux/disk/archive_folder.cpp) checked the name, but FileDraft::commit renamed through whatever links lay in the folder."""
# Bug: 941
# Cases: no-link, notes
import sys
sys.dont_write_bytecode = True
from support.lab import *

if os.getuid() != 0: sys.exit(77)
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); c.root.chmod(0o755)
    home, archive = c.root / "home", c.root / "archive"; home.mkdir(0o700); (home / "graph.toml").write_text("# the exporter's own\n")
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", 500, "--synthetic", 1).returncode == 0, "submit"); need(until(lambda: c.saved() >= 500, 60), "not saved")
    need(c("export", archive, "--scatter").returncode == 0, "export"); os.chown(archive, 0, 60001); archive.chmod(0o775)
    if "notes" in sys.argv:
        (archive / "unfinished/notes").unlink(); (archive / "unfinished/notes.replacing").symlink_to(home / "graph.toml")
    elif "no-link" not in sys.argv: need(sp.run(["ln", "-s", home, archive / "code"], user=60001, group=60001).returncode == 0, "ln")
    r = c("export", archive); print("export:", r.returncode, said(r)[:150]); print("in the exporter's folder:", os.listdir(home), repr((home / "graph.toml").read_text()[:30]))
    sys.exit(int(os.listdir(home) != ["graph.toml"] or "own" not in (home / "graph.toml").read_text()))
