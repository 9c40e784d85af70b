"""What the network carries when every machine sends at once, and the rate of rounds that this allows."""
import json
import statistics
import subprocess
import time

from host import Host, sleep_until

PEERS = 4
CROSSINGS = 3  # From the antenna, to the redundant copy, and through the corner turn.
FRAME_BITS = 32768


def measure(options):
    with Host(options) as host:
        lead(host) if host.me == 0 else take_part(host)


def take_part(host):
    count = len(host.machines)
    steps = sorted({1 + which * (count - 1) // PEERS for which in range(PEERS)})
    for which in range(len(steps)):
        host.start("iperf3", ["iperf3", "--server", "--port", host.port(host.me, 2 + which)])
    host.post(f"ready/{host.me}", True)
    sleep_until(host.wait_for("start"))
    peers = [host.machines[(host.me - 1 + step) % count] for step in steps]
    clients = [host.start("iperf3", ["iperf3", "--json", "--client", host.hosts[peer], "--port", host.port(peer, 2 + which),
                                     "--time", host.options.seconds], stdout=subprocess.PIPE)
               for which, peer in enumerate(peers)]
    sent = [json.load(client.stdout)["end"]["sum_received"]["bits_per_second"] / 1e9 for client in clients]
    host.post(f"sent/{host.me}", sent)
    (host.options.out / f"{host.options.name}-{host.me}.json").write_text(str(round(1000 * sum(sent))))  # For --declare.
    time.sleep(2)  # Its servers may still have clients.


def lead(host):
    for machine in host.machines:
        host.wait_for(f"ready/{machine}")
    host.post("start", time.time() + 1.5)
    sent = [host.wait_for(f"sent/{machine}") for machine in host.machines]
    host.save({"gbit_s": sent})
    totals = [sum(pairs) for pairs in sent]
    mean = statistics.mean(totals)
    print(f"{len(sent)} machines send {min(totals):.1f} to {max(totals):.1f} Gbit/s each, mean {mean:.1f}; the slowest pair "
          f"has {min(map(min, sent)):.2f}. With one feed on each, the limit is {mean * 1e9 / CROSSINGS / FRAME_BITS:.0f} rounds/s")
