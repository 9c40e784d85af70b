"""What the antennas send: Gaussian samples at the correlator's nominal level, cheap enough not to be what is measured.

Each antenna goes round one pool of noise, from a place of its own. The pool is a prime number of words, so no antenna
repeats a frame for eight million rounds, and a frame in the wrong round changes the output.
"""
import os
import random
import re
import statistics
import tomllib

POOL_WORDS = 8_388_593
POOL_BYTES = 4 * POOL_WORDS
RMS = 16


def pool(seed):
    gaussian = statistics.NormalDist(0, RMS)
    levels = bytes(round(gaussian.inv_cdf((byte + 0.5) / 256)) % 256 for byte in range(256))
    return random.Random(seed).randbytes(POOL_BYTES).translate(levels)


def first_byte(feed):
    return 4 * random.Random(feed).randrange(POOL_WORDS)


def splice(pool_fd: int, pipe: int, offset: int, count: int) -> int:
    """Gives the offset that follows. The pipe borrows the pool's pages, so nothing is copied here."""
    while count > 0:
        moved = os.splice(pool_fd, pipe, min(count, POOL_BYTES - offset), offset)
        offset = (offset + moved) % POOL_BYTES
        count -= moved
    return offset


def without_further_links(graph_text: str) -> str:
    """Only each node's first stays. A corner turn's would take every host many seconds to parse."""
    tables = re.split(r"^(?=\[\[)", graph_text, flags=re.MULTILINE)
    firsts: dict[str, str] = {}
    for table in tables:
        writer = table.startswith("[[link]]") and re.search("^from *=.*", table, re.MULTILINE)
        firsts.setdefault(writer[0] if writer else table, table)
    return "".join(firsts.values())


def frame_sizes(graph_text):
    """Of the graph's feeds, and of its outputs, by name."""
    graph = tomllib.loads(without_further_links(graph_text))
    default = graph.get("defaults", {}).get("frame", 4096)
    ports = {port["from"]: port.get("frame", default) for port in graph.get("link", []) + graph["output"]}
    return ({node["name"]: ports[node["name"]] for node in graph["node"] if node["stage"] == "input"},
            {output["name"]: output.get("frame", default) for output in graph["output"]})
