"""Machines that are neither well nor dead: slow disks, wrong clocks, short freezes, and agents without their nodes."""
import os
import signal
import subprocess
import time
from contextlib import ExitStack

from scenarios.storms import draw_fault, squall
from scenarios.story import black_out, coded, outlast, scenario, survive

FOR_GOOD_MS = 10**9


@coded()
@scenario(machines=4, sabotage=True)
def slow_disks(n):
    n.settle()
    for delay_ms in (100, 700):
        survive(n, n.slow_disk(n.victim(), delay_ms))
    with n.slow_disk(n.holders(n.graph.feeds[0])[1], 300):  # So that much is written and not yet synced.
        n.flows()
        black_out(n)
    with ExitStack() as stack:
        for machine in n.lab.machines:
            stack.enter_context(n.slow_disk(machine, n.rng.choice([10, 50, 200])))
        squall(n)
        n.settle()
    outlast(n, n.slow_disk(n.victim(), FOR_GOOD_MS), 3)


@coded()
@scenario(machines=4)
def stutterer(n):
    """It runs too often to be taken for dead. It must be set aside and named, and come back with no operator.

    A coordinator may lose its nodes with its role instead. It then holds nobody back, and may be left alone."""
    for coordinates in (False, True):
        n.settle()
        def busy(status):
            return sorted({node["machine"] for node in status["nodes"]})
        now = n.status()
        sick = now["coordinator"] if coordinates else n.rng.choice([each for each in busy(now) if each != now["coordinator"]])
        def dealt_with(status):
            set_aside = any(each["name"] == sick and each["straggler"] and not each["up"] for each in status["machines"])
            return set_aside or (coordinates and status["coordinator"] != sick and sick not in busy(status))
        with n.stuttering(n.lab.machine(sick), n.rng.uniform(0.2, 0.4), n.rng.uniform(0.05, 0.2)):
            n.recorder.expect("messages", f"status says that {sick} is set aside", True,
                              dealt_with(n.recorder.await_status(dealt_with)))
            n.flows()
    n.settle()


@scenario(machines=4, sabotage=True)
def hung_disk(n):
    """The agent still reports, and three sound machines are left."""
    for place in (1, 0):
        n.settle()
        survive(n, n.slow_disk(n.holders(n.graph.feeds[0])[place], FOR_GOOD_MS))


@scenario(machines=5, sabotage=True)
def hung_coordinator(n):
    """The disk stays hung through the loss of another machine, and through a restart of its own agent."""
    n.settle()
    with n.slow_disk(hung := n.coordinator(), FOR_GOOD_MS):
        def named(status):
            return any(f"disk of machine {hung.name}" in problem for problem in status["problems"])
        n.recorder.expect("messages", "status names the hung disk", True, named(n.recorder.await_status(named)))
        n.flows()
        n.recorder.await_redundancy()
        with n.killed(n.rng.choice([machine for machine in n.lab.machines if machine is not hung])):
            n.flows()
        with n.killed(hung):
            n.pause(1)
        n.flows()
    n.settle()


@coded()
@scenario(machines=4, sabotage=True)
def sick_storm(n):
    """Squalls in which half the faults are disks that dawdle, or hang with writes in them."""
    def draw(n, machine):
        sick = n.rng.random() < 0.5
        return n.slow_disk(machine, n.rng.choice([200, FOR_GOOD_MS])) if sick else draw_fault(n, machine)
    for _ in range(2):
        n.settle()
        with n.slow_disk(hung := n.victim(), FOR_GOOD_MS):
            time.sleep(n.rng.uniform(3, 6))
            squall(n, lambda n, machine: draw_fault(n, machine) if machine is hung else draw(n, machine))
        black_out(n)


@scenario(disks="ext4", sabotage=True)
def failed_sync(n):
    """A second try would succeed, and prove nothing. So the agent must stop, and say why."""
    for place in (0, 1):
        n.settle()
        machine = n.holders(n.rng.choice(n.graph.feeds))[place]
        said_before = len(machine.log.read_text())
        n.announce(f"fail one sync of {machine.name}")
        machine.sabotage.syncs_to_fail = 1
        n.flows()
        n.eventually(lambda: machine.process.poll() is not None)
        n.recorder.expect("messages", f"the exit code of {machine.name}, and whether it blames a sync", [1, True],
                          [machine.kill(), "sync" in machine.log.read_text()[said_before:]])
        machine.start()
    black_out(n)


@scenario(machines=4, sabotage=True)
def unreadable(n):
    """What cannot be read must come from another copy. And it is not gone: the disk may get better."""
    feed = n.rng.choice(n.graph.feeds)
    for place in (0, 1):
        n.settle()
        with n.unreadable(n.holders(feed)[place]):
            n.kill_nodes([feed])
            n.flows()
            n.recorder.read_everything()
    for restarted in (False, True):
        n.settle()
        with n.recorder.undisturbed(), n.unreadable(*(holders := n.holders(feed))):
            with n.killed(*holders if restarted else [n.rng.choice([m for m in n.lab.machines if m not in holders])]):
                n.pause(0.5)
            time.sleep(3)
    n.settle()


@coded()
@scenario(machines=4, sabotage=True)
def unreadable_tail(n):
    """Only the feed's disks know of the last rounds, and for a while they cannot say. That is no torn tail."""
    n.settle()
    holders = n.holders(feed := n.rng.choice(n.graph.feeds))
    with n.recorder.undisturbed():
        with n.frozen_nodes([feed]):
            n.recorder.lead_s += 3  # A burst, so that what etcd has noted is far behind.
            n.flows([feed])
            with ExitStack() as cure:
                with n.killed(*n.lab.machines):
                    cure.enter_context(n.unreadable(*holders))
                time.sleep(4)
        n.settle()


def as_if_run_here(lab):
    """A folder for --dir."""
    (view := lab.key.with_name("view")).mkdir()
    (view / "etcd.url").write_text("http://127.0.0.1:1")
    (view / "key").symlink_to(lab.key)
    (view / "lock").touch()
    for machine in lab.machines:
        (view / machine.name).symlink_to(machine.disk.folder)
    return view


@coded()
@scenario(machines=4, sabotage=True, disks="ext4")
def folders_after_failover(n):
    """The power fails just after a new head's first acknowledgement. `read --dir` must give it, or exit 1."""
    folder, feed = as_if_run_here(n.lab), n.graph.feeds[0]
    n.recorder.calm_down()
    for delay_ms in (0, 60, *[150] * 6, 300):
        n.settle()
        head = n.holders(feed)[0]
        with ExitStack() as stack:
            for machine in n.lab.machines:
                stack.enter_context(n.slow_disk(machine, delay_ms))
            stack.enter_context(n.killed(head))
            sent, deadline = n.recorder.antennas[feed].sent, time.time() + n.recorder.patience_s
            while n.journal.durable[feed] <= sent + 5 and time.time() < deadline:
                time.sleep(0.0002)  # The moment is short.
            stack.enter_context(n.powerless(*(machine for machine in n.lab.machines if machine is not head)))
            told = n.journal.durable[feed]
            n.recorder.expect("progress", f"a new head acknowledges, with {delay_ms} ms a sync", True, told > sent + 5)
            read = subprocess.run([n.recorder.program, "read", "--dir", folder, feed, "--feed"], capture_output=True)
            got = len(read.stdout) // n.graph.frame_bytes[feed]
            n.recorder.expect("kept", f"read --dir gave {got} of {told} rounds, and exited {read.returncode}", True,
                              read.returncode == 1 or (read.returncode == 0 and got >= told))
    n.settle()


@scenario(machines=4)
def descriptors(n):
    for _ in range(5):
        n.settle()
        with n.short_of_descriptors(n.victim()):
            n.pause(1)
            n.kill_nodes([n.rng.choice(n.graph.nodes)["name"]], n.recorder.status)
            time.sleep(2)
    black_out(n)


@scenario(sabotage=True)
def wrong_clocks(n):
    def jump():
        for machine in n.lab.machines:
            machine.sabotage.clock_offset_s = n.rng.choice([-1, 1]) * n.rng.choice([1, 30, 3600, 10**8])
        n.announce("set the clocks off by " + " ".join(str(m.sabotage.clock_offset_s) for m in n.lab.machines))
    n.settle()
    for _ in range(3):
        jump()
        n.flows()
        survive(n, n.killed(n.coordinator()))
    jump()
    squall(n)
    black_out(n, meanwhile=jump)


@scenario(network=True, machines=5)
def flicker(n):
    """Each fault lasts about as long as it takes to be noticed, so it ends in the middle of its own remedy."""
    n.settle()
    for _ in range(25):
        machine = n.rng.choice([n.lab.machine(n.recorder.status["coordinator"]), *n.lab.machines[:2]])
        with n.rng.choice([n.frozen, n.isolated, lambda m: n.cut([m], n.lab.machines, hears=True)])(machine):
            time.sleep(n.rng.uniform(0.1, 0.9))
        n.pause(0.3)
    n.settle()
    outlast(n, n.frozen(*n.lab.machines, *n.lab.members), 3)
    outlast(n, n.frozen(*(machine for machine in n.lab.machines if machine is not n.coordinator())), 3)
    black_out(n)


@scenario(machines=4)
def lone_processes(n):
    """Signals that reach one process and not its whole machine."""
    n.settle()
    with n.frozen_nodes([n.rng.choice(n.graph.nodes)["name"]]):  # It must be replaced.
        n.flows()
    n.settle()
    n.announce(f"freeze the agent of {(machine := n.victim()).name}, and not its nodes")
    os.kill(machine.process.pid, signal.SIGSTOP)
    n.flows()
    os.kill(machine.process.pid, signal.SIGCONT)
    for number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
        n.settle()
        n.announce(f"send {number.name} to the agent of {(machine := n.victim()).name}, and start it again")
        machine.process.send_signal(number)
        machine.process.wait(n.recorder.patience_s)
        orphans = [node["pid"] for node in n.recorder.status["nodes"] if node["machine"] == machine.name]
        group = machine.process.pid
        machine.start()
        n.settle()
        n.recorder.expect("isolation", "nodes that outlive their agent", [],
                          [pid for pid in orphans if runs_in(pid, group)])


def runs_in(pid, group):
    try:
        state, _, its_group = open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[:3]
    except OSError:
        return False
    return state != "Z" and int(its_group) == group
