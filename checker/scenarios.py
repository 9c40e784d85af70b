"""Each scenario is a story of faults, with a demand for progress wherever the promises give a right to one."""
import time
from contextlib import ExitStack

from disks import flip_bit
from faults import entry

SCENARIOS = {}


def scenario(**needs):
    """`needs` are fields of nemesis.Setting."""
    def register(story):
        SCENARIOS[story.__name__] = story, needs
        return story
    return register


def survive(n, fault):
    with fault:
        n.flows()
    n.settle()


def outlast(n, fault, seconds=1.5):
    """For a fault that may stop the graph for as long as it lasts."""
    with fault:
        time.sleep(seconds)
    n.settle()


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
    # On a starved host a machine may be taken for dead, and then its nodes move for a reason of their own.
    if any(" is down" in machine.log.read_text() for machine in n.lab.machines):
        return n.announce("(a machine was suspected, so restarts are not compared)")
    n.recorder.expect("isolation", "nodes with a new process", hit, renewed(after))
    n.recorder.expect("counters", "restarts", [node["restarts"] + (node["name"] in hit) for node in before["nodes"]],
                      [node["restarts"] for node in after["nodes"]])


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
    with n.frozen_nodes([n.rng.choice(cycle)]):
        time.sleep(3)
        n.flows(n.graph.feeds)
        n.recorder.await_standstill()
    n.flows()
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
    outlast(n, n.killed(*{n.coordinator(), *n.holders(n.graph.feeds[0])}))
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


def black_out(n, meanwhile=lambda: None):
    with n.powerless(*n.lab.machines, *n.lab.members):
        n.audit("after a power cut")
        meanwhile()
    n.settle()


@scenario(disks="ext4")
def power(n):
    black_out(n)  # Before the first checkpoint.
    survive(n, n.powerless(n.victim()))
    outlast(n, n.powerless(*n.holders(n.rng.choice(n.graph.feeds))), 0)
    for _ in range(2):
        with n.killed(n.victim()):
            n.pause(0.5)
        n.pause(0.3)
        black_out(n)
    machine = n.victim()
    n.announce(f"fail every write and sync of {machine.name}")
    machine.disk.cut_power()
    n.flows()
    machine.kill()
    machine.disk.restore_power()
    machine.start()
    n.settle()


@scenario()
def old_disks(n):
    feed = n.rng.choice(n.graph.feeds)
    for everything in (False, True):
        for which in ("old", "empty"):
            machine = n.rng.choice(n.holders(feed))
            machine.disk.take_copy()
            n.settle()
            with n.killed(*(n.lab.machines + n.lab.members if everything else [machine]),
                          why=f"give {machine.name} an {which} disk after killing"):
                machine.disk.go_back_to_copy() if which == "old" else machine.disk.erase()
            n.settle()
    # The one with the old disk comes back first, and must not say where the log ends.
    stale, partner = n.rng.sample(n.holders(feed), 2)
    stale.disk.take_copy()
    n.settle()
    with n.killed(partner):
        with n.killed(stale, why="give an old disk to"):
            stale.disk.go_back_to_copy()
        time.sleep(3)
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
        if kept.process.poll() is not None and "has taken the name" in kept.log.read_text():
            kept.start()  # As its supervisor would.
    n.settle()


@scenario()
def old_etcd(n):
    """All of etcd comes back from a backup that knows nothing of the last failovers."""
    n.settle()
    member = n.lab.members[0]
    with n.frozen(member):
        member.disk.take_copy()
    for _ in range(2):
        survive(n, n.killed(n.holders(n.graph.feeds[0])[0]))
    with n.killed(*n.lab.machines, member, why="give etcd an old disk after killing"):
        member.disk.go_back_to_copy()
    n.settle()


def await_mending(n, frames):
    def wanting():
        return [(log, round_) for (log, round_), frame in frames.items()
                if sum(any(record.startswith(frame) for _, _, record in machine.disk.records(n.graph, log, round_))
                       for machine in n.lab.machines) < 2]
    n.eventually(lambda: not wanting())
    n.recorder.expect("repair", "damaged rounds that were not mended", [], wanting())


@scenario()
def damage(n):
    n.settle()
    n.announce("flip bits in one copy of every log")
    frames = {}
    for log in n.graph.frame_bytes:
        rounds = n.rng.sample(range(n.journal.durable[log]), 6)
        holders = n.holders(log)
        for machine, some in zip(holders, (rounds[:3], rounds[3:])):
            frames |= {(log, round_): frame for round_, frame in n.damage([machine], log, some).items()}
    n.recorder.expect("repair", "some records were damaged", True, bool(frames))
    with n.recorder.silence():  # So that the scrub has an end to reach.
        await_mending(n, frames)
    with n.killed(machine := n.victim(), why="cut the logs and spoil the checkpoints of"):
        n.tear_tails(machine, cut=True)
        n.damage_checkpoints(machine)
    n.settle()
    with n.killed(*n.lab.machines, why="tear every log and spoil every checkpoint of"):
        for machine in n.lab.machines:
            n.tear_tails(machine)
            n.damage_checkpoints(machine)
    n.settle()
    feed = n.rng.choice(n.graph.feeds)
    machine = n.rng.choice(n.holders(feed))
    with n.killed(*n.lab.machines, why=f"damage the last acknowledged rounds on {machine.name} after killing"):
        time.sleep(0.2)
        n.damage([machine], feed, range(n.journal.durable[feed] - 3, n.journal.durable[feed]))
    n.settle()


@scenario(disks="ext4")
def rot(n):
    """A bit flips on the medium while the page cache still has it right, so no reader can notice."""
    n.settle()
    log = n.rng.choice(n.graph.feeds)
    disk, round_ = n.rng.choice(n.holders(log)).disk, n.rng.randrange(100)
    n.announce(f"flip a bit of {log} beneath the page cache")
    path, offset, record = next(disk.records(n.graph, log, round_))
    flip_bit(disk.image, disk.on_medium(path, offset))
    def mended():
        return sum(any(machine.disk.byte_on_medium(path, offset) == record[:1]
                       for path, offset, _ in machine.disk.records(n.graph, log, round_)) for machine in n.lab.machines) >= 2
    with n.recorder.silence():
        n.recorder.expect("repair", "the bit is mended on the medium", True, n.eventually(mended))


@scenario(disks="ext4", ends="stalled")
def one_power_cut(n):
    """Ends before anything could be recomputed, to try the checker itself on agents that do not sync."""
    n.settle()
    with n.powerless(*n.lab.machines):
        n.audit("after a power cut")


def destroy(n, log, first, end):
    n.announce(f"damage both copies of rounds {first} to {end - 1} of {log}")
    n.journal.note("loss", log=log, first=first, end=end)
    n.damage(n.lab.machines, log, range(first, end))


def expect_named(n, log, first, end):
    def missing(status):
        return entry(status, log)["no_copy"]
    wanted = [{"from": first, "to": end}]
    n.recorder.read(log, "into the loss")  # Which may get the right bytes from memory; then the scrub must find it.
    with n.recorder.silence():
        n.recorder.expect("messages", f"the rounds of {log} that status calls lost", wanted,
                          missing(n.recorder.await_status(lambda status: missing(status) == wanted)))
    reader = n.recorder.read(log, "into the loss")
    reader.wait(n.recorder.patience_s)
    n.recorder.expect("messages", f"where a reader of {log} stops, its exit code, and whether it names the rounds",
                      [first, 1, True], [reader.end, reader.process.returncode, str(first) in reader.errors()])
    n.recorder.read(log, "final", first=end).wait(n.recorder.patience_s)


@scenario(ends="lossy")
def both_copies(n):
    n.settle()
    n.flows()
    with n.recorder.undisturbed():
        for log in (n.rng.choice(n.graph.feeds), n.rng.choice(list(n.graph.outputs))):
            first = n.rng.randrange(1, 100)
            destroy(n, log, first, end := first + n.rng.randint(1, 20))
            expect_named(n, log, first, end)
        n.flows()


def lose_unread_input(n, behind):
    """The graph is held back, so it cannot have used the rounds that are lost. It must never get past them."""
    n.settle()
    feed = n.rng.choice(n.graph.feeds)
    with n.recorder.undisturbed():
        with n.frozen_nodes([feed]):
            n.flows(n.graph.feeds)
            with n.killed(*n.lab.machines):
                time.sleep(0.2)
                end = n.journal.durable[feed] - behind
                destroy(n, feed, end - 3, end)
        n.flows([feed])
        expect_named(n, feed, end - 3, end)


@scenario(ends="stalled")
def lost_input(n):
    lose_unread_input(n, behind=100)


@scenario(ends="stalled")
def lost_tail(n):
    """Damage to the very last acknowledged rounds must not be taken for a torn tail."""
    lose_unread_input(n, behind=0)


@scenario(machines=8)
def absent_output(n):
    """Output can be computed again, so the graph must not wait for the machines that hold it."""
    for restarted in (False, True):
        n.settle()
        feeds = [set(n.holders(feed)) for feed in n.graph.feeds]
        for output in [each for each in n.graph.outputs if not any(set(n.holders(each)) & pair for pair in feeds)][:1]:
            gone, other = n.holders(output)
            with n.killed(gone), ExitStack() as stack:
                stack.enter_context(n.killed(other))
                if restarted:
                    stack.close()
                target = n.recorder.due() + 1000
                status = n.recorder.await_status(lambda status: entry(status, output)["saved"] > target)
                n.recorder.expect("progress", f"{output} goes on after {n.last}; status says {status['problems']}", True,
                                  entry(status, output)["saved"] > target)
    n.settle()


@scenario(disks="tmpfs")
def full_disks(n):
    n.settle()
    survive(n, n.full(n.holders(n.graph.feeds[0])[0]))
    with n.recorder.undisturbed(), n.full(*n.lab.machines):
        def told():
            return [any("full" in problem for problem in n.status()["problems"]),
                    any("full" in antenna.errors() for antenna in n.recorder.antennas.values())]
        deadline = time.time() + n.recorder.patience_s
        while not all(told()) and time.time() < deadline:
            for machine in n.lab.machines:
                machine.disk.fill()
        n.recorder.expect("messages", "status and a feeder say that a disk is full", [True, True], told())
        n.recorder.read_everything()
    n.settle()
    with n.full(*n.lab.machines):
        time.sleep(1)
        with n.killed(n.victim()):
            time.sleep(0.5)
        time.sleep(1)
    n.settle()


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


def squall(n):
    """Faults that overlap, and end in any order."""
    lasting = {}
    for _ in range(n.rng.randint(4, 12)):
        server = n.rng.choice(n.lab.machines * 2 + n.lab.members[:2])
        if server in lasting:
            lasting.pop(server).close()
        else:
            lasting[server] = ExitStack()
            in_etcd = server in n.lab.members
            lasting[server].enter_context(n.rng.choice([n.killed, n.frozen])(server) if in_etcd else draw_fault(n, server))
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


@scenario(members=3)
def storm(n, squalls=3):
    """After each squall, every durable round must still be on two disks: so it may end in a power cut, or a disk lost."""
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
