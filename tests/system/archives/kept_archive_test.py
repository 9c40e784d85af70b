"""Archives of earlier Tidelocks; see kept/README.md."""
# Cores: 1
import hashlib
import platform
import unittest
from pathlib import Path

from support.cli import Case, attempt, tidelock

KEPT = Path(__file__).resolve().parents[2] / "support/kept"
TRUST = "--trust", KEPT / "signer.pem"
RETIRED_OUTPUT = "a208ef7ab66d1c310f89e8ed2b225a7ea494fa5bc74f1ad4101e9a9a345484e8"


@unittest.skipUnless(platform.machine() == "x86_64", "their code is for another processor")
class KeptArchives(Case):
    def test_each_is_identical_from_its_start_and_from_its_middle(self):
        for archive in ("retired", "correlator"):
            for span in ((), ("--from", 390)):
                self.assertEqual(tidelock("audit", KEPT / archive, *TRUST, *span), b"identical\n")
            self.assertEqual(tidelock("replay", KEPT / archive, *TRUST, "--from", 390), b"identical\n")

    def test_this_programs_stages_are_used_only_on_request(self):
        done = attempt("audit", KEPT / "retired", *TRUST, "--other-code")
        self.assertEqual((done.returncode, done.stdout),
                         (1, b"different: node mix is the first to differ, in round 0\nwith this tidelock's built-in stages\n"))

    def test_an_imported_run_keeps_its_own_code_and_so_does_its_next_archive(self):
        cluster = "--dir", self.scratch / "cluster", "--run", "old"
        tidelock("import", KEPT / "retired", *TRUST, *cluster)
        self.assertEqual(hashlib.sha256(tidelock("read", *cluster, "out")).hexdigest(), RETIRED_OUTPUT)
        tidelock("export", *cluster, "--to", self.scratch / "again")
        self.assertEqual(*({file.name for file in (archive / "code").iterdir()} for archive in (KEPT / "retired", self.scratch / "again")))

    def test_a_rerun_with_this_programs_stages_is_not_taken_for_one_with_the_runs_own(self):
        cluster = "--dir", self.scratch / "cluster", "--run", "old"
        tidelock("import", KEPT / "retired", *TRUST, *cluster)
        tidelock("replay", *cluster, "--name", "again")
        self.assert_one_line(attempt("replay", *cluster, "--name", "again", "--other-code"), 2, "already a run named again")
        self.assertRegex(attempt("audit", *cluster, "--other-code").stdout, b"^different: .*\n.*, with this tidelock's built-in stages\n")


if __name__ == "__main__":
    unittest.main()
