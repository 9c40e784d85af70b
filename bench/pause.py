#!/usr/bin/env python3
"""How long each step of a pause for an upgrade takes, for so many agents on this host, under a small graph."""
import argparse
import socket
import time
from typing import Callable

from harness import Cluster, Graph


def free_ports(count: int) -> list[int]:
    """Below those that connections take, since each must stay free while its agent restarts."""
    ports = []
    for port in range(20_000, 30_000):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                ports.append(port)
        if len(ports) == count:
            break
    return ports


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cluster = Cluster(options.machines, ["--no-receivers"])
    for name, port in zip(cluster.machines, free_ports(options.machines)):
        command = cluster.commands[name]
        command[command.index("--listen") + 1] = f"127.0.0.1:{port}"

    def restart() -> None:
        for name in cluster.machines:
            cluster.groups[name].wait()
            cluster.start(name)

    def await_output() -> None:
        end = cluster.status()["outputs"][0]["saved"] + 100
        while cluster.status()["outputs"][0]["saved"] < end:
            time.sleep(0.05)

    steps: dict[str, Callable[[], object]] = {
        "pause": lambda: cluster.call("pause", "--wait", 300),
        "agents exit and start": restart,
        "undo": lambda: cluster.call("pause", "--undo", "--wait", 300),
        "new output": await_output}
    with cluster:
        cluster.call("submit", Graph.generate("observatory --feeds 4 --live").path, "--synthetic", 1, "--rate", 500,
                     "--machines", options.machines)
        await_output()
        for _ in range(options.repeats):
            took = {}
            for name, step in steps.items():
                began = time.monotonic()
                step()
                took[name] = time.monotonic() - began
            print(", ".join(f"{name} {seconds:.2f} s" for name, seconds in took.items()),
                  f"; {sum(took.values()):.2f} s in all", sep="", flush=True)


if __name__ == "__main__":
    main()
