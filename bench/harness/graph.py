"""Graphs to measure, and the bytes that they must give."""
import functools
import hashlib
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from .settings import ROOT, SCRATCH, SEED


class Graph:
    """A graph file of reference stages, and what its outputs must be when its feeds are synthetic."""

    def __init__(self, text):
        self.path = Path(tempfile.mkdtemp(dir=SCRATCH.name)) / "graph.toml"
        self.path.write_text(text)
        spec = tomllib.loads(text)
        defaults = {"delay": 32, "frame": 4096} | spec.get("defaults", {})
        self.nodes = spec["node"]
        self.links = [defaults | link for link in spec.get("link", [])]
        self.outputs = {output["name"]: defaults | output for output in spec["output"]}
        ports = {port["from"]: port["frame"] for port in [*self.links, *self.outputs.values()]}
        self.feeds = {node["name"]: (position, ports[node["name"]])
                      for position, node in enumerate(self.nodes) if node["stage"] == "input"}

    @staticmethod
    def generate(arguments):
        """From tools/graphs.py, such as "observatory --feeds 8 --live"."""
        command = [sys.executable, ROOT / "tools/graphs.py", *arguments.split(), "--seed", str(SEED)]
        return Graph(subprocess.check_output(command, text=True))

    def right_bytes(self, output, rounds):
        """A process that prints them."""
        position = {node["name"]: i for i, node in enumerate(self.nodes)}
        rows = [(rounds, len(self.nodes), len(self.links) + len(self.outputs), len(self.links) + list(self.outputs).index(output))]
        for i, node in enumerate(self.nodes):
            params = {"seed": (SEED + i) % 2**32, "pages": 1, "work": 0} | node.get("params", {})
            rows.append((int(node["stage"] == "mix"), params["seed"], params["pages"], params["work"]))
        rows += [(position[link["from"]], position[link["to"]], link["delay"], link["frame"] // 4) for link in self.links]
        rows += [(position[port["from"]], -1, 0, port["frame"] // 4) for port in self.outputs.values()]
        environment = os.environ | {"OMP_WAIT_POLICY": "passive"}
        process = subprocess.Popen([oracle()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        with process.stdin:
            process.stdin.write("\n".join(" ".join(map(str, row)) for row in rows).encode())
        return process

    @functools.cache
    def right_digest(self, output, rounds):
        with self.right_bytes(output, rounds) as process:
            return hashlib.file_digest(process.stdout, "sha256").hexdigest()


@functools.cache
def oracle():
    program = Path(SCRATCH.name) / "oracle"
    source = Path(__file__).with_name("oracle.cpp")
    subprocess.run(["g++", "-O3", "-std=c++20", "-march=native", "-fopenmp", "-Wno-psabi", source, "-o", program], check=True)
    return program
