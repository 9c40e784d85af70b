#!/usr/bin/env python3
"""How much readers, a stuck reader, and idle or hostile connections slow a graph.

A graph runs flat out while each nuisance comes and goes several times. Each spell is compared with the quiet spells on
either side of it, so that other load on the host counts against both. All of it runs on this host, so the agents are
given some cores, and the nuisances the rest, as they would have machines of their own.
"""
import argparse
import contextlib
import multiprocessing
import os
import random
import resource
import selectors
import socket
import statistics
import subprocess
import time

from harness import SEED, Cluster, Graph

CONNECTIONS = 1000


def pester(addresses, hostile):
    """Keeps the connections open. Hostile ones send noise, and come back a tenth of a second after being closed."""
    selector = selectors.DefaultSelector()
    while True:
        for _ in range(CONNECTIONS - len(selector.get_map())):
            peer = socket.create_connection(random.choice(addresses))
            selector.register(peer, selectors.EVENT_READ)
            with contextlib.suppress(OSError):
                if hostile:  # Half get past the preamble, and so have their signature checked.
                    preamble = peer.recv(9) if random.random() < 0.5 else b""
                    peer.send(preamble + b"\1\1" + os.urandom(random.choice((1, 64, 5000))))
        until = time.monotonic() + (0.1 if hostile else 1)
        while time.monotonic() < until:
            for key, _ in selector.select(0.05):
                with contextlib.suppress(OSError):
                    if key.fileobj.recv(4096):
                        continue
                selector.unregister(key.fileobj)
                key.fileobj.close()


@contextlib.contextmanager
def strangers(cluster, hostile):
    addresses = [machine["address"].split(":") for machine in cluster.status()["machines"]]
    process = multiprocessing.Process(target=pester, args=([(host, int(port)) for host, port in addresses], hostile))
    process.start()
    try:
        yield
        assert process.is_alive()
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def readers(cluster, output):
    """Nobody reads the last one's pipe."""
    saved = cluster.status()["outputs"][0]["saved"]
    processes = [cluster.spawn("read", output, "--follow", "--from", saved, stdout=sink)
                 for sink in [subprocess.DEVNULL] * 9 + [subprocess.PIPE]]
    yield
    for process in processes:
        assert process.poll() is None
        process.kill()


@contextlib.contextmanager
def together(*nuisances):
    with contextlib.ExitStack() as stack:
        for nuisance in nuisances:
            stack.enter_context(nuisance)
        yield


def rate_now(cluster, seconds):
    def sample():
        return cluster.status()["outputs"][0]["saved"], time.monotonic()

    time.sleep(0.3)
    first, start = sample()
    time.sleep(seconds)
    last, end = sample()
    return (last - first) / (end - start)


@contextlib.contextmanager
def running(graph, options):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:len(cores) // 2])
    with Cluster(options.machines) as cluster:
        os.sched_setaffinity(0, cores[len(cores) // 2:])
        cluster.call("submit", graph.path, "--rate", options.rate, "--synthetic", SEED, "--machines", options.machines,
                     "--retain", 200_000)
        time.sleep(1)
        yield cluster
    os.sched_setaffinity(0, cores)


def measure_nuisances(graph, options):
    output = next(iter(graph.outputs))
    with running(graph, options) as cluster:
        nuisances = {"10 readers, one stuck": lambda: readers(cluster, output),
                     "1,000 idle connections": lambda: strangers(cluster, False),
                     "1,000 hostile connections": lambda: strangers(cluster, True),
                     "readers and hostile ones": lambda: together(readers(cluster, output), strangers(cluster, True))}
        before = rate_now(cluster, options.seconds)
        for name, nuisance in nuisances.items():
            shares = []
            for _ in range(options.repeats):
                with nuisance():
                    during = rate_now(cluster, options.seconds)
                after = rate_now(cluster, options.seconds)
                shares.append(200 * during / (before + after))
                before = after
            print(f"{name:26} {statistics.median(shares):.0f}% of {before:.0f} rounds/s "
                  f"({min(shares):.0f} to {max(shares):.0f}%)", flush=True)
        print(f"{cluster.status()['rewinds']} rewinds")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shape", default="observatory --feeds 64", help="arguments for tools/graphs.py")
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--rate", default="max")
    parser.add_argument("--seconds", type=float, default=1.5, help="the length of a spell")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    measure_nuisances(Graph.generate(options.shape), options)


if __name__ == "__main__":
    main()
