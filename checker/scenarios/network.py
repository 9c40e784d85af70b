"""Partitions, lost packets and resets."""
import time

from scenarios.story import outlast, scenario, survive


@scenario(network=True, machines=5)
def partitions(n):
    survive(n, n.isolated(n.coordinator()))
    survive(n, n.isolated(n.holders(n.graph.feeds[0])[0], hears=True))
    survive(n, n.isolated(n.victim(), speaks=True))
    survive(n, n.cut([n.holders(n.graph.feeds[0])[0]], n.lab.machines))
    survive(n, n.cut([n.coordinator()], n.lab.machines))  # It still has etcd, and so it can look alive there.
    survive(n, n.cut([n.coordinator()], n.lab.members))


@scenario(network=True, machines=5)
def bad_network(n):
    head, backup = n.holders(n.graph.feeds[0])
    survive(n, n.cut([head], [backup]))
    outlast(n, n.cut(n.rng.sample(n.lab.machines, 2), n.lab.machines))
    outlast(n, n.cut([n.victim()], [], clients=True))
    outlast(n, n.lossy(n.victim()))
    outlast(n, n.resetting(n.victim()))
    with n.unreachable(n.victim()):
        n.kill_nodes([n.rng.choice(n.graph.nodes)["name"]], n.recorder.status)
        with n.killed(n.rng.choice(n.lab.machines)):
            time.sleep(1)
    n.settle()


@scenario(network=True, machines=5)
def cut_pairs(n):
    """Both ends of the cut still reach everything else, so neither looks dead."""
    for _ in range(4):
        n.settle()
        one, other = n.rng.sample(n.lab.machines, 2)
        survive(n, n.cut([one], [other], hears=n.rng.random() < 0.3))


@scenario(network=True, machines=5)
def firewalls(n):
    """Machines that keep their connections but take no new ones, and heads that only the clients cannot reach."""
    for choose in (n.coordinator, n.victim):
        n.settle()
        with n.recorder.undisturbed(), n.unreachable(choose()):
            n.kill_nodes([n.rng.choice(n.graph.nodes)["name"]], n.recorder.status)
            n.flows()
    for log in (n.graph.feeds[0], n.rng.choice(list(n.graph.outputs))):
        n.settle()
        with n.recorder.undisturbed(), n.cut([n.holders(log)[0]], [], clients=True):
            n.flows()
    n.settle()
    with n.cut([n.holders(n.graph.feeds[0])[0]], [], clients=True):  # With rivals, who go through the backup too.
        time.sleep(8)
    n.settle()
