"""Nodes, machines and etcd that are killed, frozen or replaced."""
import signal
import time
from contextlib import ExitStack

from faults import entry
from scenarios.story import outlast, scenario, survive


@scenario()
def quiet(n):
    """Only the clients' mischief."""
    for _ in range(3):
        n.settle()


def kill_only(n, chosen):
    before = n.status()
    hit = [node["name"] for node in n.kill_nodes(chosen, before)]
    n.flows()
    pids = {node["name"]: node["pid"] for node in before["nodes"]}
    def renewed(status):
        return [node["name"] for node in status["nodes"] if node["pid"] != pids[node["name"]]]
    after = n.recorder.await_status(lambda status: set(renewed(status)) >= set(hit))
    # That a sound machine was taken for dead, as on a starved host, explains a restart but does not excuse it.
    suspected = any("went down" in machine.log.read_text() for machine in n.lab.machines)
    n.recorder.expect("isolation", "nodes with a new process" + " (a machine was taken for dead)" * suspected, hit,
                      renewed(after))
    n.recorder.expect("counters", "restarts", [node["restarts"] + (node["name"] in hit) for node in before["nodes"]],
                      [node["restarts"] for node in after["nodes"]])


def hold_up(n, node):
    """While one node is frozen, input must still be acknowledged, and the links must fill no further than they may."""
    with n.frozen_nodes([node]):
        time.sleep(3)
        n.flows(n.graph.feeds)
        n.recorder.await_standstill()
    n.flows()


@scenario()
def nodes(n):
    everyone = [node["name"] for node in n.graph.nodes]
    n.kill_nodes(n.rng.sample(everyone, 2))  # Before the first checkpoint.
    n.flows()
    link = n.rng.choice(n.graph.links)
    cycle = [name for name in everyone if name.startswith("mix")]
    for chosen in ([n.rng.choice(everyone)], sorted({link["from"], link["to"]}), cycle, n.graph.feeds, everyone):
        kill_only(n, chosen)
    again = n.rng.choice(cycle)
    for _ in range(8):  # During recovery.
        n.kill_nodes([again, n.rng.choice(everyone)])
        n.pause(0.05)
    n.flows()
    hold_up(n, n.rng.choice(cycle))
    with n.frozen_nodes(n.rng.sample(everyone, 2)):
        n.kill_nodes([n.rng.choice(everyone)])
        time.sleep(1)
    n.settle()


@scenario(machines=5)
def machines(n):
    survive(n, n.killed(n.victim()))  # Before the first checkpoint.
    survive(n, n.killed(n.coordinator()))
    survive(n, n.frozen(n.coordinator()))
    survive(n, n.frozen(n.holders(n.graph.feeds[0])[0]))
    outlast(n, n.killed(n.victim()), 0)
    outlast(n, n.killed(*{n.coordinator(), *n.enough_to_lose(n.graph.feeds[0])}))
    for _ in range(2):
        lose_for_good(n, n.victim())


def lose_for_good(n, machine):
    n.announce(f"lose {machine.name} and its disk for good")
    n.kill(machine)
    machine.disk.erase()
    n.settle()
    n.recorder.read_everything()


@scenario(members=3)
def etcd(n):
    survive(n, n.killed(n.lab.etcd_leader()))
    with n.frozen(n.lab.etcd_leader()):
        survive(n, n.killed(n.coordinator()))
    with n.recorder.undisturbed():  # A feeder that starts needs etcd.
        n.flows()
        with n.killed(*n.lab.members):
            time.sleep(3)
            n.flows()
        with n.frozen(*n.lab.members):
            time.sleep(2)
            n.flows()
    with n.killed(*n.lab.members), n.killed(n.rng.choice(n.lab.machines)):
        time.sleep(1)
    n.settle()


@scenario()
def twins(n):
    """A machine is replaced by a new one of the same name, and then turns out to be alive."""
    for survivor in ("new", "old"):
        n.settle()
        old = n.victim()
        with n.frozen(old):
            n.pause(1)
            n.announce(f"start another {old.name}")
            (new := n.lab.add_twin(old)).start()
            n.flows()
        time.sleep(2)
        n.announce(f"keep only the {survivor} {old.name}")
        gone, kept = (old, new) if survivor == "new" else (new, old)
        n.lab.remove(gone)
        if kept is old and kept.process.poll() == 1 and "has taken the name" in kept.log.read_text():
            kept.start()  # As its supervisor would.
    n.settle()


def expect_output(n, output):
    target = n.recorder.due() + 1000
    status = n.recorder.await_status(lambda status: entry(status, output)["saved"] > target)
    n.recorder.expect("progress", f"{output} goes on after {n.last}; status says {status['problems']}",
                      True, entry(status, output)["saved"] > target)


@scenario(machines=8)
def absent_output(n):
    """Output can be computed again, so the graph must not wait for the machines that hold it."""
    output = n.rng.choice(list(n.graph.outputs))
    n.settle()
    with n.killed(*n.holders(output)[:2]):  # The one that is left cannot show the end.
        expect_output(n, output)
    n.settle()
    gone, *others = n.holders(output)
    with ExitStack() as away:
        gone.signal(signal.SIGSTOP)
        with n.killed(*others):
            away.enter_context(n.killed(gone))
        expect_output(n, output)
    n.settle()
    with ExitStack() as away:
        with n.recorder.undisturbed(), n.recorder.silence():  # A feed can spare three machines only when it is at rest.
            n.recorder.await_standstill()
            away.enter_context(n.killed(*n.holders(output)))
        expect_output(n, output)
    n.settle()
