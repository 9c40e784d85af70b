#!/usr/bin/env python3
"""How long a run takes to export, its archive to audit, whole and in part, and to import again."""
import argparse
import os
import shutil
import subprocess
import time

from harness import Cluster
from harness.settings import TIDELOCK

FRAME = 4096


def graph(feeds):
    """Each feed has a node of its own, so that an audit in one process can use many cores."""
    nodes = [f'{{ name = "feed{i}", stage = "input" }}, {{ name = "mix{i}", stage = "mix", params = {{ seed = {i} }} }}' for i in range(feeds)]
    links = [f'{{ from = "feed{i}", to = "mix{i}" }}, {{ from = "mix{i}", to = "sum", frame = 64 }}' for i in range(feeds)]
    return f"""name = "night"
rate = 20000
node = [{", ".join(nodes)}, {{ name = "sum", stage = "mix", params = {{ seed = 99 }} }}]
link = [{", ".join(links)}]
output = [{{ name = "out", from = "sum", frame = 64 }}]
"""


def timed(title, *arguments):
    start = time.monotonic()
    done = subprocess.run([TIDELOCK, *map(str, arguments)], capture_output=True, text=True)
    print(f"{title}: {time.monotonic() - start:.2f} s" + (f", exit code {done.returncode}" if done.returncode else ""), flush=True)
    return done


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--feeds", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--ways", nargs="+", default=["--workers=2", "--workers=0"], help="an option of export for each way to time")
    options = parser.parse_args()
    with Cluster(options.machines) as cluster:
        os.environ["XDG_CONFIG_HOME"] = str(cluster.root / "config")
        (cluster.root / "graph.toml").write_text(graph(options.feeds))
        cluster.call("submit", cluster.root / "graph.toml", "--rounds", options.rounds, "--synthetic", time.time_ns() % 2**31,
                     "--machines", options.machines)
        while cluster.status()["state"] != "done":
            time.sleep(0.2)
        print(f"{options.feeds * options.rounds * FRAME / 1e9:.2f} GB of input")
        archive = cluster.root / "archive"
        for way in options.ways * options.repeats:
            shutil.rmtree(archive, ignore_errors=True)
            os.sync()
            timed(f"export {way}", "export", *cluster.address, "--run", "night", "--to", archive, way)
            for title, span in (("whole", ()), ("the last 1,000 rounds", ("--from", options.rounds - 1000))):
                assert timed(f"  audit of {title}", "audit", archive, *span).stdout == "identical\n"
        timed("import", "import", archive, *cluster.address, "--name", "again")


if __name__ == "__main__":
    main()
