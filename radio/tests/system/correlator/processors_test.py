"""Engines are sized for the processors that there are, and a node that cannot keep the rate is named."""
# Cores: 2
import os
import unittest
from unittest import mock

from radio_support.scratch import Scratch, attempt


class Processors(Scratch):
    def test_2048_inputs_load_and_keep_the_rate_only_with_avx512(self):
        self.design("--inputs", 2048, "--processor", "avx512")
        done = attempt("check", self.graph, "--processor", "avx512")
        self.assertEqual((done.returncode, done.stderr), (0, ""))
        self.assertRegex(attempt("check", self.graph, "--processor", "avx2").stderr, "'engine0' expects .* on avx2")

    def test_submit_goes_by_the_machines_processors_and_not_its_own(self):
        self.design("--inputs", 2, "--processor", "avx512")
        with mock.patch.dict(os.environ, TIDELOCK_KERNELS="scalar"):
            cluster = self.start()
        submit = "submit", self.graph, "--dir", cluster.dir
        done = attempt(*submit, "--name", "fast")
        self.assertEqual(done.returncode, 0)
        self.assertRegex(done.stderr, "'engine0' expects to manage about .* on scalar processors, and not 20000")
        self.assertNotIn("expects", attempt(*submit, "--name", "slow", "--rate", 100).stderr)


if __name__ == "__main__":
    unittest.main()
