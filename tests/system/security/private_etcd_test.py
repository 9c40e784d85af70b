"""The etcd that `run` starts is for its owner alone, and stays where its clients know it."""
import os
import select
import signal
import subprocess
import unittest
from pathlib import Path

from support.cli import CHAIN, PATIENCE_S, PROGRAM, Case, tidelock

FRAME = 64
NOBODY = 65534
LISTENING = "00010000"


def etcd_of(run):
    children = Path(f"/proc/{run.process.pid}/task/{run.process.pid}/children").read_text().split()
    return next(Path("/proc", pid) for pid in children if Path("/proc", pid, "comm").read_text() == "etcd\n")


def sockets_of(process, table, inode_column):
    """The rows of a table in /proc/net that are this process's."""
    mine = {os.path.basename(os.path.realpath(fd)) for fd in (process / "fd").iterdir()}
    rows = (line.split() for line in (process / "net" / table).read_text().splitlines()[1:])
    return [row for row in rows if f"socket:[{row[inode_column]}]" in mine]


class PrivateEtcd(Case):
    def test_it_has_no_port_and_another_user_cannot_reach_its_sockets(self):
        self.addCleanup(os.umask, os.umask(0))
        self.scratch.chmod(0o777)
        (self.scratch / "cluster/sockets").mkdir(parents=True)  # Open to all, and there before us.
        run = self.start(self.graph(CHAIN))
        run.wait_until(lambda status: True)
        etcd = etcd_of(run)
        self.assertEqual(sockets_of(etcd, "tcp", 9), [])
        self.assertEqual({row[7] for row in sockets_of(etcd, "unix", 6) if row[3] == LISTENING}, {"client:0", "peer:0"})
        self.assertEqual((etcd / "cwd").stat().st_mode & 0o777, 0o700)
        if os.geteuid() == 0:
            for name in ("client:0", "peer:0"):
                knock = ["/usr/bin/python3", "-c", "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])",
                         run.dir / "sockets" / name]
                subprocess.run(knock, check=True)
                self.assertIn(b"PermissionError", subprocess.run(knock, user=NOBODY, capture_output=True).stderr)

    def test_its_folder_may_have_a_long_and_awkward_name(self):
        folder = self.scratch / ("a night, 100%41 " + "long" * 50) / "é"
        folder.parent.mkdir()
        tidelock("run", self.graph(CHAIN), "--dir", os.path.relpath(folder), "--rounds", 100, "--synthetic", 1)
        self.assertEqual(len(tidelock("read", "--dir", folder, "out")), 100 * FRAME)

    def test_clients_go_on_when_run_is_restarted_before_they_notice(self):
        graph, data = self.graph(CHAIN), os.urandom(1000 * FRAME)
        run = self.start(graph)
        run.wait_until(lambda status: True)
        feed = self.client("feed", "--dir", run.dir, "dish", stdin=subprocess.PIPE)
        reader = self.client("read", "--dir", run.dir, "out", "--follow", "--to", 1000)
        feed.stdin.write(data[:500 * FRAME])
        feed.stdin.flush()
        run.wait_for_round(500)
        self.assertTrue(select.select([reader.stdout], [], [], PATIENCE_S)[0])

        for client in (feed, reader):
            client.send_signal(signal.SIGSTOP)
        run.process.kill()
        run.process.wait()
        self.start(graph).wait_until(lambda status: True)
        for client in (feed, reader):
            client.send_signal(signal.SIGCONT)

        self.assertTrue(feed.communicate(data[500 * FRAME:], PATIENCE_S)[0].endswith(b"acked 1000\n"))
        output = reader.communicate(timeout=PATIENCE_S)[0]
        self.assertEqual((feed.returncode, reader.returncode), (0, 0))
        self.assertTrue(output == tidelock("read", "--dir", run.dir, "out", "--follow", "--to", 1000))

    def client(self, *arguments, **options):
        process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, arguments)], stdout=subprocess.PIPE, **options))
        self.addCleanup(process.kill)
        return process


if __name__ == "__main__":
    unittest.main()
