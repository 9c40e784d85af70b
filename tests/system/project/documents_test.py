"""The documents, and the comments in the code, point only at what exists."""
# Cores: 1
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
FOLDERS = "bench checker cmake deploy docs examples experiments include journal model python radio sim src stages tests tools web".split()
FILES = [*ROOT.glob("*.md"), *(path for folder in FOLDERS for path in (ROOT / folder).rglob("*") if path.is_file())]
DOCUMENTS = [path for path in FILES if path.suffix == ".md"]
SOURCES = [path for path in FILES if path.suffix in (".cpp", ".hpp", ".py", ".pml")]

# Such as tests/system/cli/check_test.py, or log/head for the two files of that name in src/.
FIRST_WORDS = [*FOLDERS, *(path.name for path in (ROOT / "src").iterdir())]
PATH = re.compile(rf"(?<![\w/.$}}-])((?:{'|'.join(FIRST_WORDS)})/[\w/-]*\w(?:\.\w+)?)(?![\w/*{{<-])")


def exists(path):
    return any((base / (path + ending)).exists() for base in (ROOT, ROOT / "src", ROOT / "stages")
               for ending in ("", ".hpp", ".cpp"))


def anchors_in(document):
    prose = re.sub(r"^```.*?^```", "", document.read_text(), flags=re.M | re.S)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in re.findall(r"^#+ (.*)", prose, re.M)}


def links_in(document):
    """The file and the anchor of each link that stays in the repository."""
    for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", document.read_text()):
        yield (document.parent / path).resolve() if path else document, anchor


class Documents(unittest.TestCase):
    maxDiff = None

    def test_every_link_leads_to_a_file_and_a_heading(self):
        broken = [f"{document.relative_to(ROOT)}: {target}#{anchor}"
                  for document in DOCUMENTS for target, anchor in links_in(document)
                  if not target.exists() or (anchor and anchor not in anchors_in(target))]
        self.assertEqual(broken, [])

    def test_so_does_every_link_once_they_are_installed(self):
        prefix = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        build = os.environ.get("TIDELOCK_BUILD", ROOT / "build")
        subprocess.run(["cmake", "--install", build, "--prefix", prefix], check=True, stdout=subprocess.DEVNULL)
        installed = prefix / "share/doc/tidelock"
        self.assertTrue((installed / "examples/moving_average/graph.toml").exists())
        self.assertEqual([f"{document.relative_to(installed)}: {target}" for document in installed.rglob("*.md")
                          for target, _ in links_in(document) if not target.exists()], [])

    def test_every_path_in_a_document_or_a_comment_exists(self):
        texts = {path: path.read_text() for path in DOCUMENTS}
        texts |= {path: "\n".join(re.findall(r"(?:^|\s)(?://|#) .*", path.read_text())) for path in SOURCES}
        missing = [f"{file.relative_to(ROOT)}: {path}" for file, text in texts.items() for path in PATH.findall(text)
                   if not exists(path) and not (file.parent / path).exists()]
        self.assertEqual(missing, [])

    def test_the_journal_lists_every_entry(self):
        index = ROOT / "journal/README.md"
        self.assertEqual(set(index.parent.rglob("*.md")) - {index, *(target for target, _ in links_in(index))}, set())


if __name__ == "__main__":
    unittest.main()
