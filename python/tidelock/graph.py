"""Graphs in code. They become graph files, so the rules and the error messages are those of docs/graph-file.md."""
import contextlib
import json
import os
import re
import tempfile
import tomllib
from pathlib import Path

import numpy as np

from . import _native, _stage_plugin
from ._program import include_folders, program, succeed


class Graph:
    """Nodes, links and outputs. `delay`, `bound` and `frame` are the defaults for links, and `frame` for outputs."""

    def __init__(self, name, *, rate=None, plugins=(), delay=None, bound=None, frame=None):
        self._top = dict(name=name, rate=rate, plugins=[str(Path(path).resolve()) for path in plugins] or None)
        self._defaults = dict(delay=delay, bound=bound, frame=frame)
        self._tables = {"node": [], "link": [], "output": []}

    @classmethod
    def from_toml(cls, text):
        """The graph in a file's text, to add to. Paths of plugins are taken to be relative to the current folder."""
        file = tomllib.loads(text)
        graph = cls(file.get("name"), rate=file.get("rate"), plugins=file.get("plugins", ()))
        graph._defaults = file.get("defaults", {})
        graph._tables = {kind: file.get(kind, []) for kind in graph._tables}
        return graph

    def node(self, name, stage, inputs=(), /, *, machine=None, source=None, receiver=None, standby=None, **params):
        """Adds a node, and a link to it from each of `inputs`. Other keywords go to the stage. Returns the name."""
        self._tables["node"].append(dict(name=name, stage=stage, params=params or None, machine=machine, source=source,
                                         receiver=receiver, standby=standby))
        for writer in [inputs] if isinstance(inputs, str) else inputs:
            self.link(writer, name)
        return name

    def link(self, writer, reader, *, delay=None, bound=None, frame=None):
        self._tables["link"].append({"from": writer, "to": reader, "delay": delay, "bound": bound, "frame": frame})

    def output(self, name, writer, *, frame=None):
        self._tables["output"].append({"name": name, "from": writer, "frame": frame})
        return name

    def to_toml(self):
        sections = [([], self._top), (["[defaults]"], self._defaults)]
        sections += [([f"[[{kind}]]"], table) for kind, tables in self._tables.items() for table in tables]
        return "\n\n".join("\n".join(header + _assignments(table)) for header, table in sections) + "\n"

    def save(self, path):
        Path(path).write_text(self.to_toml())

    def check(self):
        """Raises BadInput if the graph cannot run."""
        with graph_file(self) as path:
            _native.check(path)

    def reference(self, output, rounds, *, synthetic=None, dtype=np.uint32):
        """What any run must save, computed in one thread with no cluster: a row for each round."""
        seed = [] if synthetic is None else [f"--synthetic={synthetic}"]
        with graph_file(self) as path:
            frames = succeed(program(), "reference", path, f"--rounds={rounds}", f"--output={output}", *seed)
        return np.frombuffer(frames, dtype).reshape(rounds, -1 if rounds else 0)


def build_plugin(source, *flags):
    """Compiles a file of stages, in C++ or Python, and returns the path of the plugin beside it."""
    plugin = Path(source).with_suffix(".so")
    with tempfile.TemporaryDirectory() as folder:
        if Path(source).suffix == ".py":
            flags = *flags, *_stage_plugin.compiler_flags()
            written = Path(folder, "stages.cpp")
            written.write_text(_stage_plugin.source_of(Path(source)))
            source = written
        succeed(os.environ.get("CXX", "c++"), "-std=c++20", "-O3", "-ffp-contract=off", "-shared", "-fPIC",
                "-fvisibility=hidden", "-Wl,--no-undefined", *(f"-I{folder}" for folder in include_folders()), source, "-o", plugin, *flags)
    return plugin


@contextlib.contextmanager
def graph_file(graph):
    """The path of a Graph or a graph file. An error about a Graph quotes its line, as the user has no file to open."""
    if not isinstance(graph, Graph):
        yield os.fspath(graph)
        return
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        graph.save(file.name)
        try:
            yield file.name
        except _native.BadInput as error:
            lines = graph.to_toml().splitlines()
            place = re.escape(file.name) + r":(\d+)"
            raise _native.BadInput(re.sub(place, lambda at: f"in `{lines[int(at[1]) - 1]}`", str(error))) from None


def _assignments(table):
    return [f"{key} = {_literal(value)}" for key, value in table.items() if value is not None]


def _literal(value):
    if isinstance(value, (np.generic, np.ndarray)):
        value = value.tolist()
    if isinstance(value, dict):
        return "{ " + ", ".join(_assignments(value)) + " }"
    if isinstance(value, (list, tuple, range)):
        return "[" + ", ".join(map(_literal, value)) + "]"
    return repr(value) if isinstance(value, float) else json.dumps(value, ensure_ascii=False)
