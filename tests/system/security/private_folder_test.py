"""The folder of a cluster or an agent is its user's alone."""
# Cores: 1
import os
import unittest

from support.cli import CHAIN, Case, attempt, tidelock

STRANGER = 60001
needs_root = unittest.skipUnless(os.geteuid() == 0, "only root can give a file away")


class PrivateFolder(Case):
    def setUp(self):
        super().setUp()
        self.folder = self.scratch / "night"
        self.run_in_it = "run", self.graph(CHAIN), "--rounds", 10, "--synthetic", 1, "--dir"

    def agent(self, folder):
        (self.scratch / "key").write_bytes(bytes(32))
        return attempt("agent", "--etcd", "http://127.0.0.1:1", "--key", self.scratch / "key", "--name", "m", "--dir", folder,
                       "--listen", "no port")

    def test_a_new_one_and_one_that_was_there_are_closed_to_others(self):
        self.addCleanup(os.umask, os.umask(0o22))
        (self.scratch / "old").mkdir()
        for folder in (self.folder, self.scratch / "old"):
            tidelock(*self.run_in_it, folder)
            self.assertEqual({path.stat().st_mode & 0o777 for path in (folder, folder / "m0")}, {0o700})

    def test_one_that_anybody_may_have_changed_is_refused_until_its_owner_has_closed_it(self):
        tidelock(*self.run_in_it, self.folder)
        self.folder.chmod(0o755)
        (self.folder / "key").chmod(0o666)
        for _ in range(2):
            self.assert_one_line(attempt(*self.run_in_it, self.folder), 2, "any user may have changed")
        self.folder.chmod(0o700)
        tidelock(*self.run_in_it, self.folder)

    def test_one_that_is_for_all_users_is_refused_and_stays_so(self):
        self.folder.mkdir()
        self.folder.chmod(0o1777)
        self.assert_one_line(attempt(*self.run_in_it, self.folder), 2, "for all users")
        self.assertEqual(self.folder.stat().st_mode & 0o7777, 0o1777)

    @needs_root
    def test_nothing_is_started_from_what_another_user_has_left(self):
        tidelock(*self.run_in_it, self.folder)
        self.folder.chmod(0o755)
        for path in (self.folder, self.folder / "key", self.folder / "etcd/member", self.folder / "m0/label"):
            os.chown(path, STRANGER, -1)
            for command in (self.run_in_it, ("audit", "--dir"), ("delete", "--run", "chain", "--dir")):
                self.assert_one_line(attempt(*command, self.folder), 2, "another user")
            os.chown(path, 0, -1)
        os.chown(self.folder / "m0", STRANGER, -1)
        self.assert_one_line(self.agent(self.folder / "m0"), 2, "another user")

    @needs_root
    def test_the_way_to_it_may_not_be_one_that_another_user_has_laid_in_a_shared_folder(self):
        self.scratch.chmod(0o1777)
        self.folder.mkdir()
        (self.scratch / "his").mkdir()
        (self.scratch / "link").symlink_to(self.folder)
        for planted, given in (("his", "his/night"), ("link", "link")):
            os.lchown(self.scratch / planted, STRANGER, -1)
            self.assert_one_line(attempt(*self.run_in_it, self.scratch / given), 2, "another user")


if __name__ == "__main__":
    unittest.main()
