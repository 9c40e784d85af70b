"""What the clients send, and what must therefore come out. Frames are compared by their CRC-32."""
import os
import subprocess
import tempfile
import zlib
from array import array
from pathlib import Path


def digests(data, frame_bytes, stride=None):
    view = memoryview(data)
    stride = stride or frame_bytes
    return array("I", (zlib.crc32(view[at:at + frame_bytes]) for at in range(0, len(view) - stride + 1, stride)))


class Pool:
    """Random bytes that the system never sees whole, so it cannot make up a frame that it has lost.

    A frame is a window into them. Its place differs for every round, and for every `voice` that sends that round.
    """
    PLACES = 16777213  # A prime.

    def __init__(self, folder, graph):
        self.path = Path(folder) / "pool"
        if not self.path.exists():
            self.path.write_bytes(os.urandom(self.PLACES + max(graph.frame_bytes.values())))
        self.view = memoryview(self.path.read_bytes())

    def offset(self, voice, round_):
        return (round_ * 10368889 + voice * 4099) % self.PLACES

    def frame(self, voice, round_, frame_bytes):
        at = self.offset(voice, round_)
        return self.view[at:at + frame_bytes]

    def frames(self, voice, first, end, frame_bytes):
        return b"".join(self.frame(voice, round_, frame_bytes) for round_ in range(first, end))


def describe(graph, pool, rounds):
    """The graph in the form that oracle.c reads. A node's ports are its links and then its outputs."""
    index = {node["name"]: i for i, node in enumerate(graph.nodes)}
    rows = [(rounds, len(graph.links) + len(graph.outputs), len(graph.nodes), len(pool.view), "pool")]
    rows += [(index[link["from"]], index[link["to"]], link["delay"], link["frame"] // 4) for link in graph.links]
    rows += [(index[output["from"]], -1, 0, output["frame"] // 4) for output in graph.outputs.values()]
    for node in graph.nodes:
        params = {"seed": 0, "pages": 1, "work": 0} | node.get("params", {})
        rows.append((["noise", "input", "mix"].index(node["stage"]), params["seed"], params["pages"], params["work"],
                     node["name"] + ".offsets" if node["stage"] == "input" else ""))
    return "\n".join(" ".join(map(str, row)) for row in rows).encode() + b"\n"


def right_digests(graph, pool, offsets, rounds):
    """Each output's digests, if each feed's frames were those at `offsets` in the pool."""
    right = {name: array("I") for name in graph.outputs}
    with tempfile.TemporaryDirectory() as scratch:
        scratch = Path(scratch)
        subprocess.run(["gcc", "-O3", "-march=native", Path(__file__).with_suffix(".c"), "-o", scratch / "oracle"],
                       check=True)
        (scratch / "pool").symlink_to(pool.path.resolve())
        for feed, places in offsets.items():
            (scratch / f"{feed}.offsets").write_bytes(places)
        with subprocess.Popen(["./oracle"], cwd=scratch, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              bufsize=1 << 20) as oracle:
            oracle.stdin.write(describe(graph, pool, rounds))
            oracle.stdin.close()
            for _ in range(rounds):
                for name, output in graph.outputs.items():
                    right[name].append(zlib.crc32(oracle.stdout.read(output["frame"])))
    if oracle.returncode != 0:
        raise RuntimeError("the oracle failed")
    return right
