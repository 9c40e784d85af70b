"""Disks that lose power, go back in time, fill up or are damaged."""
import time

from disks import flip_bit
from faults import MARGIN_ROUNDS, MIRRORS, entry, names
from scenarios.story import black_out, coded, outlast, scenario, survive


@coded()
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


@scenario(disks="ext4", ends="stalled")
def one_power_cut(n):
    """Ends before anything could be recomputed, to try the checker itself on agents that do not sync."""
    n.settle()
    with n.powerless(*n.lab.machines):
        n.audit("after a power cut")


@coded()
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
    stale = n.rng.choice(holders := n.holders(feed))
    stale.disk.take_copy()
    n.settle()
    with n.killed(*(machine for machine in holders if machine is not stale)):
        with n.killed(stale, why="give an old disk to"):
            stale.disk.go_back_to_copy()
        time.sleep(3)
    n.settle()


@coded()
@scenario(machines=4)
def only_old_disks(n):
    """All of a feed's machines come back from snapshots. It must stay closed until enough of the real disks are back."""
    n.settle()
    holders = n.holders(feed := n.rng.choice(n.graph.feeds))
    n.rng.shuffle(holders)
    for machine in holders:
        machine.disk.take_copy()
    n.flows()
    time.sleep(1)
    returning = holders[2 if len(holders) > MIRRORS else 1:]
    with n.recorder.undisturbed():
        everything = n.lab.machines + n.lab.members
        with n.killed(*n.rng.choice([holders, everything]), why=f"give {names(holders)} old disks after killing"):
            for machine in holders:
                machine.disk.put_aside()
                machine.disk.go_back_to_copy()
        n.recorder.await_status(lambda status: all(machine["up"] for machine in status["machines"]))
        time.sleep(3)
        shown = entry(n.status(), feed)
        n.recorder.expect("messages", f"{feed} is open, and status names missing rounds", [False, True],
                          [shown["open"], bool(shown["no_copy"])])
        with n.killed(*returning, why="give their real disks to"):
            for machine in returning:
                machine.disk.bring_back()
        n.settle()


@coded()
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


def unmended(n, log, frames):
    """The rounds that are on fewer disks than when their stock was taken, or than two."""
    return [round_ for round_, was in frames.items() if n.copies(log, round_, was.frame) < max(2, was.copies)]


def await_mending(n, frames):
    def wanting():
        return [(log, round_) for log in frames for round_ in unmended(n, log, frames[log])]
    n.eventually(lambda: not wanting())
    n.recorder.expect("repair", "damaged rounds that were not mended", [], wanting())


@coded()
@scenario()
def damage(n):
    n.settle()
    n.announce("flip bits in one copy of every log")
    frames = {log: {} for log in n.graph.frame_bytes}
    for log in n.graph.frame_bytes:
        rounds = n.rng.sample(range(n.journal.durable[log]), 6)
        holders = n.holders(log)
        for machine, some in zip(holders, (rounds[:3], rounds[3:])):
            frames[log] |= n.damage([machine], log, some)
    n.recorder.expect("repair", "some records were damaged", True, any(frames.values()))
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


@coded()
@scenario()
def deleted_files(n):
    """Somebody tidies up under a running agent."""
    n.settle()
    n.flows()
    machine = n.rng.choice(n.holders(n.graph.feeds[0]))
    frames = {log: n.take_stock(log, range(0, n.journal.durable[log], 7)) for log in n.graph.frame_bytes}
    n.announce(f"delete the logs and checkpoints of {machine.name}")
    logs = [file.path for log in frames for file in machine.disk.log_files(n.graph, log)]
    for path in logs + machine.disk.checkpoints():
        path.unlink(missing_ok=True)
    n.kill_nodes([n.graph.feeds[0]])
    n.flows()
    await_mending(n, frames)
    n.settle()


@coded()
@scenario(disks="ext4")
def rot(n):
    """A bit flips on the medium while the page cache still has it right, so no reader can notice."""
    n.settle()
    log = n.rng.choice(n.graph.feeds)
    disk, round_ = n.rng.choice(n.holders(log)).disk, n.rng.randrange(100)
    n.announce(f"flip a bit of {log} beneath the page cache")
    before = n.take_stock(log, [round_])[round_]
    file, offset, _ = next(disk.records(n.graph, log, round_))
    flip_bit(disk.image, disk.on_medium(file.path, offset))
    def on_medium(disk, file, offset, record):
        return disk.byte_on_medium(file.path, offset) == record[:1]
    def mended():
        return n.copies(log, round_, before.frame, is_kept=on_medium) >= before.copies
    with n.recorder.silence():
        n.recorder.expect("repair", "the bit is mended on the medium", True, n.eventually(mended))


@scenario(machines=4)
def former_holder(n):
    """A holder is replaced, and all later copies are damaged. What the first still has must mend them."""
    for feed in n.graph.feeds[:2]:
        n.settle()
        round_ = n.rng.randrange(100)
        replaced = n.rng.choice([m for m in n.lab.machines if any(m.disk.records(n.graph, feed, round_))])
        with n.recorder.undisturbed():
            with n.killed(replaced):
                n.settle()
                with n.killed(*(others := [machine for machine in n.lab.machines if machine is not replaced])):
                    frames = n.damage(others, feed, [round_])
                n.recorder.read(feed, "into the loss")
                n.recorder.await_status(lambda status: any("has lost every" in each for each in status["problems"]))
            await_mending(n, {feed: frames})
    n.settle()


def destroy(n, log, first, end):
    n.announce(f"damage every copy of rounds {first} to {end - 1} of {log}")
    return n.damage(n.lab.machines, log, range(first, end))


def expect_named(n, log, frames):
    first, end = min(frames), max(frames) + 1
    n.journal.note("loss", log=log, first=first, end=end)
    def missing(status):
        return entry(status, log)["no_copy"]
    n.lost[log] = wanted = [{"from": first, "to": end}]
    n.recorder.read(log, "into the loss")
    with n.recorder.silence():
        status = n.recorder.await_status(lambda status: missing(status) == wanted)
    n.recorder.expect("messages", f"the rounds of {log} that status calls lost", wanted, missing(status))
    reader = n.recorder.read(log, "into the loss")
    reader.wait(n.recorder.patience_s)
    n.recorder.expect("messages", f"where a reader of {log} stops, its exit code, and whether it names the rounds",
                      [first, 1, True], [reader.end, reader.process.returncode, str(first) in reader.errors()])
    n.recorder.read(log, "final", first=end).wait(n.recorder.patience_s)


def not_put_back(n, log, frames):
    """An agent that still has frames in memory may mend the disks. Returns the others, once status calls just those
    lost. That no disk has them is not yet that: it is also true, and shown, while they are being put back."""
    left = []
    def decided(status):
        left[:] = unmended(n, log, frames)
        named = [{"from": min(left), "to": max(left) + 1}] if left else []
        given_up = any(f" {log} has lost every copy" in problem for problem in status["problems"])
        return (entry(status, log)["no_copy"], given_up) == (named, bool(left))
    n.recorder.read(log, "into the loss")
    with n.recorder.silence():
        n.recorder.await_status(decided)
    return {round_: frames[round_] for round_ in left}


@coded()
@scenario(ends="lossy")
def every_copy(n):
    """Under running agents the rounds may be mended. Then the next are damaged too, when no memory can have them.

    Output is lost only beyond the lost input. What comes before that must be computed again."""
    n.settle()
    n.flows()
    n.flows()
    feed, output = n.rng.choice(n.graph.feeds), n.rng.choice(list(n.graph.outputs))
    lost, beyond = {}, {}
    with n.recorder.undisturbed():
        for log in (feed, output):
            first = n.rng.randrange(1, 100) + (log == output) * 2 * MARGIN_ROUNDS
            beyond[log] = first + n.rng.randint(1, 20)
            with n.frozen(*n.lab.machines):  # Or one copy might be mended before the other is damaged.
                frames = destroy(n, log, first, beyond[log])
            lost[log] = not_put_back(n, log, frames)
            if lost[log]:
                expect_named(n, log, lost[log])
        n.settle()
        with n.killed(*n.lab.machines):
            for log, first in beyond.items():
                lost[log] = lost[log] or destroy(n, log, first, first + n.rng.randint(1, 20))
            n.audit("after mending or loss")
            early = destroy(n, output, 0, min(lost[feed]))
        n.flows()
        n.recorder.read(output, "into the loss")
        await_mending(n, {output: early})
        for log, frames in lost.items():
            expect_named(n, log, frames)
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
                frames = destroy(n, feed, end - 3, end)
        n.flows([feed])
        expect_named(n, feed, frames)


@scenario(ends="stalled")
def lost_input(n):
    lose_unread_input(n, behind=100)


@coded()
@scenario(ends="stalled")
def lost_tail(n):
    """Damage to the very last acknowledged rounds must not be taken for a torn tail."""
    lose_unread_input(n, behind=0)
