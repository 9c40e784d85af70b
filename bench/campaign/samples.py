"""What the hosts and the nodes are doing, each second, for `times`."""
import collections
import os
import socket
import threading
import time
from pathlib import Path

import usage
from host import sleep_until

PERIOD_S = 1
LONGEST_QUEUES = 12  # By peer. The rest are not kept.


class HostSampler(threading.Thread):
    def __init__(self, hosts: list[str], folder: Path, start: float, end: float) -> None:
        super().__init__(daemon=True)
        self.hosts = {socket.inet_aton(socket.gethostbyname(name))[::-1].hex().upper(): place
                      for place, name in enumerate(hosts)}
        device = folder.stat().st_dev
        self.disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.card = card_towards(hosts[0])
        self.began, self.end = start, end
        self.columns: dict[str, list[float]] = collections.defaultdict(list)
        self.queued_for: collections.Counter[int] = collections.Counter()
        self.start()

    def run(self) -> None:
        sleep_until(self.began)
        while (now := time.time()) < self.end:
            queues = self.queues()
            self.queued_for += queues
            sample = {"at": now - self.began, "queued_bytes": queues.total(), **core_seconds(), **traffic(self.card),
                      "disk_s": self.disk_seconds()}
            for name, value in sample.items():
                self.columns[name].append(round(value, 2))
            sleep_until(now + PERIOD_S)

    def result(self) -> dict:
        """Counters by name, and the mean bytes that waited here for each peer."""
        self.join()
        queues = self.queued_for.most_common(LONGEST_QUEUES)
        return {**self.columns, "queued_for": [(peer, total // len(self.columns["at"])) for peer, total in queues]}

    def queues(self) -> collections.Counter[int]:
        """Bytes that are unsent or unacknowledged, by host."""
        found: collections.Counter[int] = collections.Counter()
        for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
            _, _, peer, _, queued, _ = line.split(maxsplit=5)
            if peer[:8] in self.hosts:
                found[self.hosts[peer[:8]]] += int(queued[:8], 16)
        return found

    def disk_seconds(self) -> float:
        """For which it has had a request under way. A folder in memory has none."""
        return int(self.disk.read_text().split()[9]) / 1000 if self.disk.exists() else 0


def card_towards(host: str) -> str:
    """By the narrowest route. Loopback has none."""
    address = int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), "little")
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    fitting = [(int(route[7], 16), route[0]) for route in routes if address & int(route[7], 16) == int(route[1], 16)]
    return "lo" if address & 0xFF == 127 else max(fitting)[1]


def core_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, for_disk, irq, softirq, stolen = (int(each) / usage.TICKS_A_SECOND for each in ticks)
    return {"busy": user + nice + system + irq + softirq, "idle": idle, "for_disk": for_disk, "stolen": stolen}


def traffic(name: str) -> dict[str, int]:
    card = next(line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()
                if line.strip().startswith(name + ":"))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return {"bytes_in": int(card[0]), "bytes_out": int(card[8]), "packets_out": int(card[9]),
            "resent": int(values[names.index("RetransSegs")])}


def look_at(status: dict, start: float, read: list[int]) -> dict:
    return {"at": status["unix_ms"] / 1000 - start,
            "acked": [feed["acked"] for feed in status["inputs"]],
            "saved": [output["saved"] for output in status["outputs"]],
            "read": read,
            "rounds": [node["round"] for node in status["nodes"]],
            "waits_for": [node.get("waits_for") for node in status["nodes"]]}
