"""What a cluster on this host holds of everything that could leak, and whether any of it grows."""
import base64
import contextlib
import json
import os
import re
import statistics
import urllib.request
from collections.abc import Iterable
from pathlib import Path

from .cluster import Cluster

MOST_GROWTH = 1.15  # From the second quarter of the samples to the last. The first is for warming up.
TOMBSTONES = "tombstones"  # Each audit leaves one for ever, as docs/limits.md says, so they are counted apart.
DELETED = b"/."  # In the key of one.


def entries(pids: Iterable[int], folder: str) -> int:
    count = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            count += len(os.listdir(f"/proc/{pid}/{folder}"))
    return count


def private_bytes(pids: Iterable[int]) -> int:
    total = 0
    for pid in pids:
        with contextlib.suppress(OSError, IndexError):
            total += 1024 * int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
    return total


def sizes_below(folders: Iterable[Path]) -> dict[Path, os.stat_result]:
    found = {}
    for folder in folders:
        for parent, folders_in_it, files in os.walk(folder):
            for name in folders_in_it + files:
                with contextlib.suppress(OSError):
                    found[Path(parent, name)] = os.stat(Path(parent, name))
    return found


class Usage:
    """`elders` are machines whose agents are never restarted."""

    def __init__(self, cluster: Cluster, elders: list[str]) -> None:
        self.cluster, self.elders = cluster, elders
        self.samples: list[dict[str, float]] = []

    def ask_etcd(self, path: str, body: bytes | None = None) -> str:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.cluster.etcd + path, body) as reply:
            return str(reply.read().decode())

    def sample(self) -> str:
        cluster = self.cluster
        pids = [pid for pid, _ in cluster.processes()]
        files = sizes_below(cluster.root / name for name in cluster.machines)
        records = json.loads(self.ask_etcd("/v3/kv/range", b'{"key": "AA==", "range_end": "AA=="}'))["kvs"]
        live = [record for record in records if DELETED not in base64.b64decode(record["key"])]
        metrics = dict(re.findall(r"^(\w+) (\S+)$", self.ask_etcd("/metrics"), re.M))
        self.samples.append({
            "memory MB": cluster.memory_bytes() / 1e6,
            **{f"{name} MB": private_bytes([cluster.groups[name].pid]) / 1e6 for name in self.elders},
            "clients MB": private_bytes(child.pid for child in cluster.children if child.poll() is None) / 1e6,
            "descriptors": entries(pids, "fd"),
            "threads": entries(pids, "task"),
            "disk MB": sum(file.st_blocks for file in files.values()) * 512 / 1e6,
            "files": len(files),
            "plans kB": sum(file.st_size for path, file in files.items() if path.suffix == ".plan") / 1e3,
            "etcd's keys": len(live),
            "etcd's values kB": sum(len(record.get("value", "")) for record in live) * 3 / 4 / 1e3,
            "etcd's file MB": float(metrics["etcd_mvcc_db_total_size_in_bytes"]) / 1e6,
            TOMBSTONES: len(records) - len(live),
        })
        return ", ".join(f"{name} {value:.4g}" for name, value in self.samples[-1].items())

    def report(self) -> list[str]:
        """Prints the median of each quarter of the samples, and returns the names of what has grown."""
        count, grown = len(self.samples), []
        for name in self.samples[0] if count >= 4 else []:
            values = [sample[name] for sample in self.samples]
            quarters = [statistics.median(values[i * count // 4:(i + 1) * count // 4]) for i in range(4)]
            print(f"{name:17}", *(f"{value:8.1f}" for value in quarters), f"  at most {max(values):.1f}")
            if quarters[3] > MOST_GROWTH * quarters[1] and name != TOMBSTONES:
                grown.append(name)
        return grown
