"""Lets these tests use tests/program.py."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from program import PATIENCE_S, PROGRAM, ROOT, Run, attempt, named, tidelock  # noqa: E402, F401
