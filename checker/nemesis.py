#!/usr/bin/env python3
"""Runs one scenario on a cluster on this host, under a recorder, and judges the record.

The seed draws the graph, the pacing and the faults. It cannot fix the timing, nor the input.
"""
import argparse
import os
import random
import shutil
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import judge
from faults import Nemesis, Stuck
from lab import INSIDE, Lab, best_disks, enter_namespaces
from record import Recorder
from sabotage import infiltrate
from scenarios import SCENARIOS
from shapes import Shape, draw

PROGRAM = Path(os.environ.get("TIDELOCK_BUILD", Path(__file__).resolve().parents[1] / "build")) / "tidelock"
SKIPPED = 77


@dataclass
class Setting:
    machines: int | tuple = (3, 5)  # Or the least and the most, to draw from.
    members: int = 1  # Of etcd.
    disks: str = None  # By default, the best that this host permits.
    gigabytes: int = 4  # Of each ext4 disk.
    network: bool = False
    sabotage: bool = False  # Of clocks and syncs.
    rounds: int = None  # By default, until the story is told.
    cores: int = None  # That the agents share. By default, all.
    draw: Callable = draw  # The graph.
    mixers: int = None  # By default, drawn.
    pages: int = 300  # Of the largest state.
    pacing: str = None  # By default, drawn.
    retain: int = None
    followers_skip: bool = False  # For a retention so short that the checker's own readers can fall behind it.
    ends: str = "whole"  # Or "lossy", with rounds gone for good, or "stalled" by that.
    afterwards: Callable = lambda nemesis: None  # Once the run has ended.

    def obstacle(self):
        if (self.network or self.disks) and INSIDE not in os.environ:
            return "this host does not permit private network and mount namespaces with nftables"
        if self.disks == "ext4" and best_disks() != "ext4":
            return "this host does not permit mounting ext4 on a loop device"


def tell(story, setting, nemesis):
    try:
        story(nemesis)
    except Stuck:
        return nemesis.recorder.read_everything()
    if setting.ends == "stalled":
        return nemesis.recorder.read_everything()
    whole = nemesis.recorder.finish(whole=setting.ends == "whole")
    with suppress(Stuck):
        setting.afterwards(nemesis)
    workers = len(nemesis.workers())
    for machine in nemesis.lab.machines:
        nemesis.kill(machine)
    if whole:
        nemesis.audit("at the end", nemesis.graph.frame_bytes if setting.ends == "whole" else (), workers)


def play(name, seed, rate, folder, program=PROGRAM):
    """Leaves a record in `folder`, with the agents' logs."""
    story, needs = SCENARIOS[name]
    setting, rng = Setting(**needs), random.Random(f"{name} {seed}")
    graph = setting.draw(rng, Shape(rate, feeds=rng.randint(2, 3), mixers=setting.mixers or rng.randint(3, 7),
                                    pages=setting.pages))
    machines = rng.randint(*setting.machines) if isinstance(setting.machines, tuple) else setting.machines
    pacing = rng.choice(["elastic", "elastic", "elastic", "greedy"])
    pacing = setting.pacing or pacing
    disks = setting.disks or best_disks()
    agent_options = ["--no-encrypt"] * (seed % 5 == 3)
    os.environ["TIDELOCK_NO_ENCRYPT"] = str(int("--no-encrypt" in agent_options))
    usable = sorted(os.sched_getaffinity(0))
    cores = rng.sample(usable, min(setting.cores, len(usable))) if setting.cores else None
    print(f"{name}, seed {seed}: {machines} machines on {disks}, {pacing}", *agent_options, flush=True)
    with tempfile.TemporaryDirectory(prefix="lab-") as scratch:
        folder.mkdir(parents=True, exist_ok=True)
        lab = Lab(program, Path(scratch), folder, machines, disks, setting.members, agent_options, cores,
                  setting.gigabytes)
        recorder = Recorder(program, lab.cluster_options, graph, folder, seed)
        recorder.lead_s = rng.choice([0, 0, 0.3])
        recorder.followers_skip = setting.followers_skip
        try:
            for machine in lab.machines * setting.sabotage:
                infiltrate(machine)
            for server in lab.members + lab.machines:
                server.start()
            recorder.submit(machines, setting.rounds, setting.retain, pacing)
            recorder.begin()
            tell(story, setting, Nemesis(lab, recorder, rng))
        finally:
            recorder.close()
            lab.close()


def run(name, seed, rate=1000, keep=None, program=PROGRAM):
    """Returns an exit code. The record is kept if asked for, or if a promise is broken."""
    enter_namespaces()
    if obstacle := Setting(**SCENARIOS[name][1]).obstacle():
        print(f"verdict: skipped, since {obstacle}")
        return SKIPPED
    folder = keep or Path(tempfile.mkdtemp(prefix=f"record-{name}-{seed}-"))
    play(name, seed, rate, folder, program)
    # Any further runs have their records inside the first one's.
    if code := max(judge.pronounce(events.parent) for events in sorted(folder.rglob("events.jsonl"))):
        print(f"the record is in {folder}")
    elif not keep:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--rate", type=int, default=1000, help="rounds per second")
    parser.add_argument("--record", type=Path, help="keep the record here")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    sys.exit(run(options.scenario, options.seed, options.rate, options.record, options.program))
