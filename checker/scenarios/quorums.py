"""What a quorum of machines is for: losing two of them, and never waiting for the slowest."""
import time
from contextlib import ExitStack, contextmanager

from faults import entry, names
from sabotage import infiltrate
from scenarios.cuts import await_trimming
from scenarios.operators import seal_closed_feeds
from scenarios.sickness import FOR_GOOD_MS
from scenarios.story import coded, scenario

SLOW_MS = 1500  # For a sync. It is not yet taken for a hung disk.


def two_of(n, but=None):
    """Mostly a feed's head, and mostly the coordinator."""
    likely = [n.holders(n.rng.choice(n.graph.feeds))[0], n.coordinator()]
    order = [machine for machine in likely if n.rng.random() < 0.7] + n.rng.sample(n.workers(), len(n.workers()))
    return [machine for machine in dict.fromkeys(order) if machine is not but][:2]


@contextmanager
def one_lagging(n):
    """So that the newest rounds are on no more disks than it takes to acknowledge them. Yields two of those."""
    laggard = n.rng.choice(n.holders(n.rng.choice(n.graph.feeds)))
    pair = two_of(n, but=laggard)
    with n.slow_disk(laggard, SLOW_MS):
        time.sleep(n.rng.uniform(0.3, 1.2))
        yield pair


def destroy(n, machines):
    with n.powerless(*machines):
        n.announce(f"lose {names(machines)} for good")
        for machine in machines:
            n.lab.remove(machine)


def replace_two(n):
    n.announce("add two machines")
    for _ in range(2):
        machine = n.lab.add_machine()
        infiltrate(machine)
        machine.start()
    n.settle()


@scenario(machines=(5, 7), sabotage=True)
def two_lost(n):
    """Two machines are destroyed at once, in mid-run. It must go on with no operator, and with all its input."""
    for lagging in (True, False, True):
        n.settle()
        with ExitStack() as stack:
            destroy(n, stack.enter_context(one_lagging(n)) if lagging else two_of(n))
        n.settle()
        n.recorder.read_everything()
        replace_two(n)


@scenario(machines=5, retain=1000, followers_skip=True)
def two_lost_trimmed(n):
    """A checkpoint stands in for the input that has been trimmed, so it too must outlive any two machines."""
    await_trimming(n)
    n.settle()
    destroy(n, two_of(n))
    n.settle()


@scenario(machines=7)
def dwindling(n):
    """Five machines are left, and have had all the time that they want. So two more may go."""
    for _ in range(2):
        n.settle()
        destroy(n, two_of(n))
    n.settle()


@scenario(machines=(5, 7), sabotage=True, disks="ext4")
def two_bad_disks(n):
    """Two disks come back old or empty, alone or after a power cut to everything."""
    for everything in (False, True):
        for kinds in (("old", "old"), ("old", "empty"), ("empty", "empty")):
            n.settle()
            for machine in n.lab.machines:
                machine.disk.take_copy()
            n.flows()
            with ExitStack() as stack:
                with one_lagging(n) as pair:
                    stack.enter_context(n.powerless(*(n.lab.machines + n.lab.members if everything else pair)))
                if everything:
                    n.audit("after a power cut", n.graph.feeds, len(n.lab.machines))
                for machine, kind in zip(pair, kinds):
                    n.announce(f"give {machine.name} an {kind} disk")
                    machine.disk.go_back_to_copy() if kind == "old" else machine.disk.erase()
    n.settle()


@scenario(machines=7, sabotage=True, disks="ext4")
def lost_in_the_dark(n):
    """After a power cut, one machine never comes back, and the next time two. Feeds may wait for the second of two,
    but all that was acknowledged is on the others, so a seal must lose nothing."""
    for count in (1, 2):
        n.settle()
        with ExitStack() as stack:
            with one_lagging(n) as pair:
                stack.enter_context(n.powerless(*n.lab.machines, *n.lab.members))
            n.audit("after a power cut", n.graph.feeds, len(n.lab.machines))
            n.announce(f"lose {names(pair[:count])} for good")
            for machine in pair[:count]:
                n.lab.remove(machine)
        if count == 2:
            n.recorder.await_status(lambda status: sum(each["up"] for each in status["machines"]) == len(n.workers()))
            time.sleep(3)
            seal_closed_feeds(n, n.status())
        n.settle()
        n.recorder.read_everything()
        replace_two(n)


def is_passed(n, log, machine):
    """Whether rounds become durable while this machine's disk syncs nothing, and before it has been replaced."""
    with n.slow_disk(machine, FOR_GOOD_MS):
        time.sleep(0.3)  # For a sync that had begun, and for status to catch up.
        unsent = 100 + (n.recorder.antennas[log].sent if log in n.graph.feeds else
                        max(node["round"] for node in n.status()["nodes"]))
        def passed(status):
            return entry(status, log).get("acked", entry(status, log).get("saved")) > unsent
        def is_member(status):
            return machine.name in entry(status, log)["machines"]
        status = n.recorder.await_status(lambda status: passed(status) or not is_member(status))
        return passed(status) and is_member(status)


@coded()
@scenario(machines=3, sabotage=True)
def laggard(n):
    """Nothing waits for one disk, even if it is the head's."""
    for log in (n.rng.choice(n.graph.feeds), n.rng.choice(list(n.graph.outputs))):
        for place in (0, -1):
            n.settle()
            machine = n.holders(log)[place]
            n.recorder.expect("progress", f"{log} goes on while it still has the hung disk of {machine.name}", True,
                              is_passed(n, log, machine))
    n.settle()
