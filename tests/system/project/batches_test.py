"""Files that are compiled or linted as one give the verdict that each would give by itself."""
# Cores: 1
import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
# The tool reads only what begins a line, so it does not see that files with this in them must be kept apart.
HIDDEN_CLASH = "namespace { int secret() { return %d; } }\nint %s() { return secret(); }\n"


class Batches(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        for folder in ("tools", "build", "Unity"):
            (self.root / folder).mkdir()
        for file in ("tools/batches.py", ".clang-tidy"):
            shutil.copy(ROOT / file, self.root / file)

    def write(self, **texts):
        for name, text in texts.items():
            (self.root / f"{name}.cpp").write_text(text)
        return [self.root / f"{name}.cpp" for name in texts]

    def tool(self, *words):
        return subprocess.run([self.root / "tools/batches.py", *words], cwd=self.root, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def compile(self, **texts):
        (self.root / "Unity/all.cxx").write_text("".join(f'#include "{file}"\n' for file in self.write(**texts)))
        return self.tool("compile", "c++", "-MD", "-MT", "all.o", "-MF", "all.d", "-o", "all.o", "-c", "Unity/all.cxx")

    def tidy(self, **texts):
        if not shutil.which("clang-tidy"):
            self.skipTest("clang-tidy is not installed")
        files = self.write(**texts)
        commands = [{"directory": str(self.root), "file": str(file), "command": f"c++ -o x.o -c {file}"}
                    for file in files]
        (self.root / "build/compile_commands.json").write_text(json.dumps(commands))
        return self.tool("tidy", "1", *files)

    def test_files_that_declare_one_name_are_kept_apart(self):
        self.write(a="constexpr int kRate = 1;\n", b="constexpr int kRate = 2;\n", c="struct Dish {};\n")
        self.assertEqual(self.tool("group", "a.cpp", "b.cpp", "c.cpp").stdout.split(), ["a.cpp|c.cpp", "b.cpp"])

    def test_a_clash_that_was_missed_costs_only_time(self):
        done = self.compile(a=HIDDEN_CLASH % (3, "a"), b=HIDDEN_CLASH % (4, "b"),
                            c="int a(), b();\nint main() { return a() * b(); }\n")
        self.assertEqual(done.returncode, 0, done.stdout)
        subprocess.run(["c++", "all.o", "-o", "all"], cwd=self.root, check=True)
        self.assertEqual(subprocess.run([self.root / "all"]).returncode, 12)
        for name in "abc":
            self.assertIn(f"/{name}.cpp", (self.root / "all.d").read_text())
        done = self.tidy(a=HIDDEN_CLASH % (3, "a"), b=HIDDEN_CLASH % (4, "b"))
        self.assertEqual(done.returncode, 0, done.stdout)

    def test_a_file_that_does_not_compile_fails_its_batch(self):
        done = self.compile(a="int a() { return 1; }\n", b="int b() { return missing; }\n")
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stdout, r"b\.cpp:1:.*missing")

    def test_each_finding_is_reported_in_its_own_file(self):
        done = self.tidy(a="int a(int x) { return x - x; }\n", b="int b() { return 1; }\n",
                         c="int c(int x) { return x ^ x; }\n")
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stdout, r"(?s)/a\.cpp:1:.*redundant-expression.*/c\.cpp:1:.*redundant-expression")

    def test_another_file_does_not_hide_an_unused_declaration(self):
        start = "#include <cstdlib>\n#include <string>\nusing std::to_string;\n"
        done = self.tidy(a=start, b=start + "auto b() { return to_string(1); }\n")
        self.assertEqual(done.returncode, 1)
        self.assertRegex(done.stdout, r"/a\.cpp:3:.*misc-unused-using-decls")


if __name__ == "__main__":
    unittest.main()
