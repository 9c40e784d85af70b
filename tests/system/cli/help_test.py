"""What the program says to someone who asks for help, or needs it."""
# Cores: 1
import re
import subprocess
import unittest

from support.cli import PROGRAM


def help_of(*command):
    return subprocess.check_output([PROGRAM, *command, "--help"], text=True)


class Help(unittest.TestCase):
    def test_a_mistyped_word_gets_a_suggestion(self):
        for words, remedy in (("stauts --dir d", "did you mean 'status'"), ("status --wacth", "did you mean '--watch'"),
                              ("run g.toml --dri=d", "did you mean '--dir'"), ("key nwe", "did you mean 'new'"),
                              ("xyzzy", "use one of: agent, "), ("run g.toml", "--dir is required; see `tidelock run --help`")):
            done = subprocess.run([PROGRAM, *words.split()], capture_output=True, text=True)
            self.assertEqual((done.returncode, done.stdout), (2, ""))
            self.assertIn(remedy, done.stderr)

    def test_it_says_its_version(self):
        self.assertRegex(subprocess.check_output([PROGRAM, "--version"], text=True), r"^tidelock \d+\.\d+\.\d+ ")

    def test_the_examples_use_only_options_that_exist(self):
        commands = re.findall(r"^  (\S+)  ", help_of().split("Observing:")[1], re.M)
        examples = [text.partition("Examples:")[2] for text in [help_of(), *map(help_of, set(commands) - {"ms", "picture"})]]
        uses = re.findall(r"tidelock (\S+)([^|\n]*)", "".join(examples))
        self.assertLessEqual({"run", "agent", "submit", "feed", "read", "status"}, {command for command, _ in uses})
        for command, rest in uses:
            declared = help_of(command).partition("Examples:")[0]
            for option in re.findall(r"--[\w-]+", rest):
                self.assertRegex(declared, rf"{option}\s")


if __name__ == "__main__":
    unittest.main()
