"""Machines so crowded that nodes hand their cores to each other, and links borrow their buffers."""
import os
from contextlib import suppress
from dataclasses import replace
from functools import partial

from scenarios.processes import hold_up, kill_only
from scenarios.storms import squall
from scenarios.story import black_out, scenario, survive
from shapes import draw_trees


def expect_rota(n):
    """Only a rota pins a node to one core. Without one, these scenarios would try nothing new."""
    def pinned(status):
        for node in status["nodes"]:
            with suppress(ProcessLookupError):
                if node["pid"] and len(os.sched_getaffinity(node["pid"])) == 1:
                    return True
        return False
    n.recorder.expect("progress", f"nodes are on a rota after {n.last}", True, pinned(n.recorder.await_status(pinned)))


def jostle(n):
    everyone = [node["name"] for node in n.graph.nodes]
    n.settle()
    expect_rota(n)
    kill_only(n, n.rng.sample(everyone, 3))
    for _ in range(30):  # With no rewind, so that a node wakes to find its core and its neighbours' loans moved on.
        with n.frozen_nodes(n.rng.sample(everyone, 8)):
            n.pause(0.12)
    hold_up(n, n.rng.choice(everyone))
    with n.frozen_nodes(n.rng.sample(everyone, 4)):
        for _ in range(5):  # During recovery.
            n.kill_nodes(n.rng.sample(everyone, 2))
            n.pause(0.2)
    n.settle()
    for fault in (n.frozen, n.killed):
        expect_rota(n)
        survive(n, fault(n.lab.machine(n.rng.choice(n.status()["nodes"])["machine"])))
    squall(n)
    black_out(n)


@scenario(machines=3, cores=4, draw=draw_trees)
def trees(n):
    jostle(n)
    expect_rota(n)


@scenario(machines=3, cores=16, draw=partial(draw_trees, sources=80, hub=70))
def hub(n):
    """Given 16 cores there are under 8 nodes to each, so it is the hub that calls for a rota."""
    jostle(n)


def draw_observatory(rng, shape):
    return draw_trees(rng, replace(shape, rate=shape.rate // 4), sources=540)


@scenario(machines=8, cores=8, draw=draw_observatory)
def nine_hundred(n):
    """About as many processes as the observatory has, at a rate that 8 cores can carry."""
    n.settle()
    kill_only(n, [n.rng.choice(n.graph.nodes)["name"]])
    hold_up(n, n.rng.choice(n.graph.nodes)["name"])
    survive(n, n.powerless(n.victim()))
    black_out(n)
