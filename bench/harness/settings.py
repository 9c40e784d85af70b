"""What the environment may choose: TIDELOCK is the program, SEED the data, and KEEP_LOGS a folder for the agents' logs."""
import os
import random
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIDELOCK = os.path.abspath(os.environ.get("TIDELOCK", ROOT / "build/tidelock"))
SEED = int(os.environ.get("SEED", random.randrange(10**9)))  # New data each time, unless asked otherwise.
KEEP_LOGS = os.environ.get("KEEP_LOGS")
SCRATCH = tempfile.TemporaryDirectory(prefix="tidelock-bench-")
