"""Sound bytes in the wrong place, and orders that are given at the wrong time."""
import os
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress

from faults import entry
from scenarios.storage import await_mending
from scenarios.story import black_out, coded, scenario


def swap_disks(one, other):
    aside = one.disk.root / "aside"
    one.disk.folder.rename(aside)
    shutil.move(other.disk.folder, one.disk.folder)
    shutil.move(aside, other.disk.folder)


def swap_for_a_while(n, pairs):
    machines = [machine for pair in pairs for machine in pair]
    with n.killed(*machines, why="swap, in pairs, the disks of"):
        for pair in pairs:
            swap_disks(*pair)
    time.sleep(5)
    n.announce("swap them back")
    for machine in machines:
        machine.kill()  # Its agent may have refused the disk.
    for pair in pairs:
        swap_disks(*pair)
    for machine in machines:
        machine.start()
    n.settle()


@coded()
@scenario(machines=4)
def swapped_disks(n):
    """A feed's disks are put into other machines, and later put back. Nobody may have tidied them up meanwhile."""
    n.settle()
    swap_for_a_while(n, [n.holders(n.rng.choice(n.graph.feeds))[:2]])
    everyone = n.rng.sample(n.lab.machines, len(n.lab.machines))
    swap_for_a_while(n, list(zip(everyone[::2], everyone[1::2])))


def opened_on(n, machines):
    """The feeds that are open with their head among these machines, and on more of them than may be lost."""
    hidden = {machine.name for machine in machines}
    return [feed["name"] for feed in n.status()["inputs"] if feed["open"] and feed["machines"][0] in hidden and
            len(hidden.intersection(feed["machines"])) > (1 if len(n.lab.machines) < 5 else 2)]


@coded(7)
@scenario(machines=4)
def empty_mounts(n):
    """Agents start before their disks are mounted. Rounds that were called lost meanwhile must come back with them."""
    for everyone in (True, False):
        n.settle()
        machines = n.lab.machines if everyone else n.enough_to_lose(n.rng.choice(n.graph.feeds))
        with n.recorder.undisturbed(), ExitStack() as quiet:
            if not everyone:  # A head that is left would go on with the empty disks, and they are about to be destroyed.
                quiet.enter_context(n.recorder.silence())
                n.recorder.await_standstill()
            with n.killed(*machines, why="hide the disks of"):
                for machine in machines:
                    machine.disk.put_aside()
            time.sleep(6)
            stranded = [] if everyone else opened_on(n, machines)
            with n.killed(*machines, why="mount the disks of"):
                for machine in machines:
                    machine.disk.bring_back()
            for feed in stranded:  # The others cannot know that nothing was acknowledged. The seal must lose nothing.
                n.recorder.await_status(lambda status, feed=feed: not entry(status, feed)["open"] and
                                        all(machine["up"] for machine in status["machines"]))
                n.order("seal", feed, "--accept-loss", needless="needs no sealing")
            quiet.close()
            n.settle()


@coded()
@scenario()
def misdirected_writes(n):
    """A whole record, with its checksum, lands on another round's. So does a whole checkpoint."""
    n.settle()
    n.flows()
    frames = {}
    with n.killed(*n.lab.machines, why="put records and checkpoints in the wrong places after killing"):
        for log in n.graph.frame_bytes:
            source, target = n.rng.sample(range(300), 2)
            machine = n.rng.choice([m for m in n.lab.machines if any(m.disk.records(n.graph, log, target))])
            file, offset, _ = next(machine.disk.records(n.graph, log, target))
            frames[log] = n.take_stock(log, [target])
            with open(file.path, "r+b") as opened:
                os.pwrite(opened.fileno(), next(machine.disk.records(n.graph, log, source))[2], offset)
        for machine in n.lab.machines:
            if cuts := machine.disk.checkpoints():
                contents = [path.read_bytes() for path in cuts]
                for path, content in zip(cuts, contents[1:] + contents[:1]):
                    path.write_bytes(content)
    n.flows()
    n.recorder.read_everything()
    await_mending(n, frames)
    n.settle()


@scenario(machines=7)
def hasty_orders(n):
    """`forget` and `rebalance` are given for machines that are down, and without which a feed cannot be read."""
    for _ in range(2):
        n.settle()
        holders = n.enough_to_lose(n.rng.choice(n.graph.feeds))
        with n.killed(*holders):
            time.sleep(1)
            for words in [["forget", machine.name] for machine in holders] + [["rebalance"]]:
                n.announce(" ".join(words))
                with suppress(subprocess.TimeoutExpired):  # It may refuse, or wait.
                    subprocess.run([*n.recorder.command(words[0]), *words[1:]], capture_output=True, timeout=3)
            time.sleep(2)
    black_out(n)
