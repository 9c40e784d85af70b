"""What a host spends meanwhile: cores by thread, the network, and the memory of Tidelock's processes."""
import collections
import contextlib
import os
import re
import statistics
import threading
import time
from pathlib import Path

from host import sleep_until

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
MEMORY_SAMPLES = 6
BURST_S = 0.005
BURSTS_WATCHED_S = 2  # It takes a tenth of a core.


def watch(start, end, agent_pid):
    sleep_until(start)
    before, began, memory = counters(agent_pid), time.time(), []
    sending = collections.defaultdict(list)
    sampler = threading.Thread(target=sample_sending, args=[min(end, start + BURSTS_WATCHED_S), sending])
    sampler.start()
    for sample in range(1, MEMORY_SAMPLES + 1):
        sleep_until(start + (end - start) * sample / MEMORY_SAMPLES)
        memory.append(round(memory_bytes(agent_pid) / 1e6))
    spent, seconds = counters(agent_pid) - before, time.time() - began
    rates = collections.defaultdict(dict)
    for (kind, name), amount in spent.items():
        rates[kind][name] = round(amount / seconds, 3)
    sampler.join()
    busiest = max(sending.values(), key=sum)
    burstiness = statistics.quantiles(busiest, n=100)[-1] / max(1, statistics.fmean(busiest))
    return {"cores": os.cpu_count(), "memory_mb": memory, "burstiness": round(burstiness, 2), **rates}


def sample_sending(end, sending):
    """Bytes a second on each card, over short spans. There are two at least, however late this begins."""
    before, then = cards(), time.time()
    while then < end or max(map(len, sending.values()), default=0) < 2:
        time.sleep(BURST_S)
        after, now = cards(), time.time()
        for card in before.keys() & after.keys():
            sending[card].append((int(after[card][8]) - int(before[card][8])) / (now - then))
        before, then = after, now


def cards():
    """Loopback counts only on a host that has sent by no other, as in a rehearsal."""
    lines = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    found = {card: numbers for card, *numbers in lines}
    return {card: numbers for card, numbers in found.items() if card != "lo" and int(numbers[8]) > 0} or found


def counters(agent_pid):
    found = collections.Counter()
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    found["cpu", "busy"] = (user + nice + system + irq + softirq) / TICKS_A_SECOND
    found["cpu", "stolen"] = stolen / TICKS_A_SECOND
    for path, name, fields in stats("[0-9]*/task/*/stat"):
        thread = "agent's loop" if int(path.parent.name) == agent_pid else re.sub(r"[0-9]+|[/:].*", "", name)
        found["threads", thread] += (int(fields[11]) + int(fields[12])) / TICKS_A_SECOND
    for card, numbers in cards().items():
        found["gbit_in", card], found["gbit_out", card] = int(numbers[0]) * 8e-9, int(numbers[8]) * 8e-9
        found["packets_out", card] = int(numbers[9])
    return found


def stats(pattern):
    """The path, the name, and the fields from the state on."""
    for path in Path("/proc").glob(pattern):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            yield path, name, fields.split()


def memory_bytes(agent_pid):
    """Of the agent's process group, with shared pages counted once."""
    total = 0
    for path, _, fields in stats("[0-9]*/stat"):
        if int(fields[2]) == agent_pid:
            with contextlib.suppress(OSError, IndexError):
                total += 1024 * int(path.with_name("smaps_rollup").read_text().split("Pss:")[1].split()[0])
    return total
