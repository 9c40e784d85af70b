"""Partitions, lost packets and resets."""
import time

from faults import Nemesis
from record import in_want
from scenarios.storage import await_mending, unmended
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
    head, backup = n.holders(n.graph.feeds[0])[:2]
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


@scenario(network=True, machines=7)
def slow_card(n: Nemesis) -> None:
    """A feed's head can send only half of what it needs to. It must be relieved, and come back with no operator."""
    n.settle()
    time.sleep(5)  # For the usual pace to be known.
    now = n.status()
    heads = [feed["machines"][0] for feed in now["inputs"]]
    sick = n.lab.machine(min(heads, key=lambda head: head == now["coordinator"]))
    with n.recorder.undisturbed():
        before = n.lab.bytes_sent(sick)
        time.sleep(2)
        needed = (n.lab.bytes_sent(sick) - before) / 2
    def reason(status: dict) -> dict | None:
        return next(each["straggler"] for each in status["machines"] if each["name"] == sick.name)
    n.announce(f"let {sick.name} send half of its {needed / 1e6:.1f} MB/s")
    with n.lab.throttle(sick, needed / 2):
        why = reason(n.recorder.await_status(reason))
        n.recorder.expect("messages", f"status says that {sick.name} is slow", True, bool(why))
        n.flows()
    n.announce(f"cure {sick.name}, which was relieved as {why}")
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


@scenario(network=True, machines=5)
def stranded_clients(n):
    """Clients reach no machine of a log. They must wait, and go on by themselves once they reach one."""
    for log in (n.graph.feeds[0], n.rng.choice(list(n.graph.outputs))):
        n.settle()
        outlast(n, n.cut(n.holders(log), [], clients=True, hears=n.rng.random() < 0.5), n.rng.uniform(6, 14))
        head, *backups = n.holders(log)
        with n.cut([head], [], clients=True):  # What is sent through the backup now may be logged, and not heard of.
            time.sleep(6)
            with n.cut(backups, [], clients=True, hears=True):
                time.sleep(2)
                with n.powerless(n.rng.choice([head, backups[0]])):
                    time.sleep(2)
    n.settle()


@scenario(network=True, machines=4)
def stranded_repairer(n):
    """An empty disk cannot reach the other copies. Status may not call those rounds safe."""
    for place in (0, 1):
        n.settle()
        sources = n.holders(feed := n.graph.feeds[0])
        empty = sources.pop(place)
        frames = n.take_stock(feed, range(0, n.journal.durable[feed], 50))
        def admitted(status):
            short_of_machines = [problem for problem in status["problems"] if "two copies of its three" in problem]
            return any(feed in problem for problem in in_want(status) + short_of_machines)
        coordinator = n.coordinator()
        with n.cut(sources, [m for m in n.lab.machines if m is empty or (place and m is not coordinator)]):
            with n.killed(empty, why="erase the disk of"):
                empty.disk.erase()
            n.recorder.await_status(admitted)
            for _ in range(20):
                unsaid = [] if admitted(n.status()) else unmended(n, feed, frames)
                n.recorder.expect("messages", "rounds that lack a copy while status finds no fault", [], unsaid)
                time.sleep(0.4)
        n.settle()
        await_mending(n, {feed: frames})
        with n.killed(sources[0], why="erase the disk of"):
            sources[0].disk.erase()
    n.settle()
