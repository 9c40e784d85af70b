"""Faults of every kind, drawn at random and overlapping."""
import time
from contextlib import ExitStack

from scenarios.story import black_out, coded, scenario


def draw_fault(n, machine):
    other = n.rng.choice([each for each in n.lab.machines if each is not machine])
    faults = [n.killed, n.killed, n.powerless, n.powerless, n.frozen, n.frozen]
    if machine.disk.kind != "folder":
        faults.append(n.full)
    if n.lab.networked:
        faults += [n.isolated, lambda m: n.isolated(m, hears=True), lambda m: n.isolated(m, speaks=True), n.lossy,
                   n.resetting, n.unreachable, lambda m: n.cut([m], [other]), lambda m: n.cut([m], n.lab.members),
                   lambda m: n.cut([m], n.lab.machines)]
    return n.rng.choice(faults)(machine)


def squall(n, draw_fault=draw_fault):
    """Faults that overlap, and end in any order."""
    lasting = {}
    for _ in range(n.rng.randint(4, 12)):
        server = n.rng.choice(n.lab.machines * 2 + n.lab.members[:2])
        if server in lasting:
            lasting.pop(server).close()
        else:
            lasting[server] = ExitStack()
            fault = n.rng.choice([n.killed, n.frozen])(server) if server in n.lab.members else draw_fault(n, server)
            lasting[server].enter_context(fault)
        if n.rng.random() < 0.3:
            n.kill_nodes([n.rng.choice(n.graph.nodes)["name"]], n.recorder.status)
        n.pause(n.rng.choice([0.05, 0.4, 1]))
    for stack in lasting.values():
        stack.close()
        n.pause(0.2)


def erase_one(n):
    with n.killed(machine := n.rng.choice(n.lab.machines), why="erase the disk of"):
        machine.disk.erase()
        n.pause(0.5)
    n.settle()


@coded()
@scenario(members=3)
def storm(n, squalls=3):
    """Every durable round must still be on two disks after a squall, so a power cut or a lost disk may follow."""
    n.settle()
    for _ in range(squalls):
        squall(n)
        n.rng.choice([lambda n: n.settle(), black_out, lambda n: (n.settle(), erase_one(n))])(n)


@scenario(machines=8, mixers=30)
def crowd(n):
    storm(n, squalls=2)


@scenario(pages=50_000)
def large_state(n):
    """One node has 200 MB of state, so faults land in the middle of its checkpoints."""
    n.recorder.await_status(lambda status: status["checkpoint"] > 0)
    storm(n, squalls=2)


@scenario(pacing="barrier", mixers=3)
def barrier(n):
    storm(n, squalls=1)


@coded()
@scenario(retain=1500)
def trimming(n):
    """Input that a replay may need must outlive --retain."""
    n.recorder.await_status(lambda status: all(log["first"] > 0 for log in status["inputs"]))
    storm(n)
    with n.killed(*n.lab.machines, why="spoil the checkpoints of one machine after killing"):
        n.damage_checkpoints(n.rng.choice(n.lab.machines))
    n.settle()


@scenario(machines=5)
def maintenance(n):
    """When `drain` returns, two other machines have everything, so the drained one and any other may both go."""
    n.settle()
    squall(n)
    n.order("drain", (drained := n.victim()).name)
    other = n.rng.choice([machine for machine in n.lab.machines if machine is not drained])
    with n.killed(drained, other, why="erase the disks of"):
        drained.disk.erase()
        other.disk.erase()
        n.settle()
        n.recorder.read_everything()
    n.order("drain", drained.name, "--undo")
    n.order("rebalance")
    squall(n)
    n.settle()


@scenario(rounds=6000)
def last_rounds(n):
    """Faults go on through the end of a run of fixed length, and after it."""
    n.settle()
    time.sleep(max(0, (n.recorder.rounds - n.recorder.due()) / n.graph.rate - n.rng.uniform(0, 1)))
    squall(n)
    n.flows()
    n.recorder.await_status(lambda status: status["state"] == "done")
    with n.powerless(*n.lab.machines, *n.lab.members):
        n.audit("after the end")
