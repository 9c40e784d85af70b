"""Episodes for recordings and their guests, runs that have failed, confined recovery and declared streams."""
import random
import sys
import time
from contextlib import ExitStack
from typing import Any

import truth
from clients import Run, large_graph, small_graph
from mishaps import Mishaps
from world import until

RATE = 1000
RETENTION = 20 * RATE
Graph = dict[str, Any]


def crashing_graph(rng: random.Random, name: str, size: int) -> Graph:
    graph = small_graph(rng, name, size, RATE)
    graph["node"].append({"name": "e", "stage": "echo"})
    graph["link"].append({"from": "z", "to": "e", "delay": 16, "bound": 64})
    return graph | {"plugins": [str(truth.plugin(crashes=True))], "output": [{"name": "out", "from": "e"}]}


def ring_graph(name: str, nodes: int) -> Graph:
    """A cycle, so that every node is downstream of every other."""
    return {"name": name, "rate": RATE, "defaults": {"frame": 256},
            "node": [{"name": "a", "stage": "input"}]
            + [{"name": f"r{i}", "stage": "mix", "params": {"seed": i}} for i in range(nodes)],
            "link": [{"from": source, "to": f"r{i % nodes}", "delay": 8, "bound": 64}
                     for i, source in enumerate(["a", *(f"r{i}" for i in range(nodes))])],
            "output": [{"name": "out", "from": f"r{nodes - 1}"}]}


class Guests(Mishaps):
    def name(self, prefix: str) -> str:
        return f"{prefix}{next(self.lab.ids)}"

    def any_faults(self) -> None:
        self.rng.choice([self.storm, self.storm, self.flurry, self.lose_in_a_storm, self.blackout, self.lasting])()
        self.goes_on()

    def await_status(self, rule: str, run: Run, test: Any, **more: Any) -> None:
        def is_so() -> Any:
            time.sleep(.3)
            return (status := self.lab.status(run)) and test(status)
        self.wait(rule, is_so, **more)

    def await_clean(self, runs: list[Run]) -> None:
        for run in runs:
            self.await_status("mends", run, lambda status: not status["problems"], patience=180)

    def start(self, run: Run, **options: Any) -> None:
        self.lab.submit(run, **options)
        self.await_status("goes-on", run, lambda status: status["nodes"])

    def end_feeds(self, run: Run) -> None:
        run.last = run.due() + 200
        self.wait("finishes", lambda: all(run.followed[feed] >= run.last for feed in run.feeds))

    # A recording

    def invite(self, sky: Run, graph: Graph, first: int = 0, **tags: Any) -> Run:
        guest = Run(self.lab, graph["name"], graph, sky, first, guest=True, **tags)
        guest.logs = guest.outputs
        guest.followed = dict.fromkeys(guest.outputs, first)
        guest.seen |= guest.followed
        self.start(guest, words=["--feeds-of", sky.name, "--from", first], insist=not tags)
        self.lab.kept.append(guest)
        return guest

    def follow(self, guest: Run) -> Run:
        """Faults now fall on its nodes and logs too. If it fails, the judge says whether it might."""
        def watch(_: random.Random) -> None:
            while not self.lab.ended and not guest.retired:
                if (status := self.lab.status(guest, patience=1e9)) and status["state"] == "failed":
                    self.lab.retire(guest)
                time.sleep(.3)
        self.lab.runs.append(guest)
        self.lab.thread(f"{guest.id}/watch", watch, steady=True)
        for log in guest.outputs:
            self.lab.thread(f"{guest.id}/follow/{log}", self.lab.follower, guest, log, steady=True)
        return guest

    def outlive_a_recording(self) -> None:
        """Guests come and go through faults while the recording is trimmed, and outlast its deletion."""
        lab, rng, size = self.lab, self.rng, self.rng.choice([256, 1024, 4096])
        self.mends()
        sky = Run(lab, name := self.name("sky"), {"name": name, "rate": RATE, "defaults": {"frame": size},
                                                  "node": [{"name": feed, "stage": "input"} for feed in "ab"]})
        self.start(sky, retain=RETENTION)
        lab.load(sky)
        steady = [self.follow(self.invite(sky, large_graph(rng, self.name("early"), size, RATE, "ab")))]
        sleeper = self.invite(sky, small_graph(rng, self.name("sleeper"), size, RATE))
        crasher = self.invite(sky, crashing_graph(rng, self.name("crasher"), size), crashes=True)
        lab.insist(lambda: lab.read(sleeper, "out", 0, 1000, follow=True))
        lab.insist(lambda: sleeper("stop"))
        self.await_status("guest-apart", crasher, lambda status: status["state"] == "failed")
        lab.insist(lambda: crasher("stop"))
        lab.kept.remove(crasher)
        lab.status(sleeper)

        def is_past_the_sleeper(status: dict[str, Any]) -> bool:
            return bool(min(feed["first"] for feed in status["inputs"]) > sleeper.seen["out"] + RATE)
        while len(steady) < 3:
            first = max(100, max(sky.seen.values()) + rng.choice([-RATE, 0, 2 * RATE]))
            steady.append(self.follow(self.invite(sky, small_graph(rng, self.name("late"), size, RATE), first)))
            self.any_faults()
        with self.fault("trimmed recording"):
            self.await_status("guest-apart", sky, is_past_the_sleeper, fault="a stopped guest holds up trimming")
        self.mends()
        self.wake(sky, sleeper)
        self.end_feeds(sky)
        steady = [guest for guest in steady if not guest.retired]
        self.wait("guest-whole", lambda: all(g.retired or min(g.followed.values()) >= sky.last for g in steady))
        for guest in (guest for guest in steady if not guest.retired):
            lab.read(guest, "a", sky.last - 500, sky.last)
            lab.audit(rng, guest, max(guest.first, sky.last - 900), sky.last, final=True)
        self.delete_under(sky, [guest for guest in steady if not guest.retired])

    def wake(self, sky: Run, sleeper: Run) -> None:
        """A guest that was stopped has lost its input. It must say so, and keep what it had saved."""
        words = ["--feeds-of", sky.name]
        fresh = self.aside("submit", sleeper.file, "--name", self.name("tardy"), *words)
        self.expect("guest-falls-out", "a new guest of trimmed rounds", [fresh.returncode, b"trimmed" in fresh.stderr],
                    [2, True])

        def says_so() -> bool:
            said = self.lab.submit(sleeper, words=words, insist=False, unproven=True).err
            status = self.lab.status(sleeper)
            return bool(status) and "fallen out of the retention" in said + status["failure"]
        self.wait("guest-falls-out", says_so)

    def delete_under(self, sky: Run, guests: list[Run]) -> None:
        lab = self.lab
        self.mends()
        lab.retire(sky)
        lab.kept.remove(sky)
        lab.insist(lambda: sky("stop"))
        if guests:
            sky("delete", refuse="a guest is under way")
        for guest in guests:
            lab.retire(guest)
        for guest in (run for run in lab.kept if run.of is sky):
            lab.insist(lambda: guest("stop"))
        kept = [run for run in lab.kept if run.of is sky]
        self.await_clean(guests)
        with self.fault("deleted recording"):
            self.beside(lambda: sky("delete", hex=sky.hex))
        self.goes_on()
        self.expect("guest-outlives", "the recording's status", self.aside("status", "--run", sky.name).returncode, 2)
        self.await_clean(guests)
        self.lose_disks()
        self.goes_on()
        self.await_clean(guests)
        self.census("clean", guests)
        for guest in kept:
            for log in guest.outputs:
                lab.read(guest, log, guest.first)
        for guest in guests:
            guest("audit", orphan=True)

    # A run that has failed

    def log_for_a_failed_run(self) -> None:
        """A stage crashes for good. The feed goes on through faults, none of it is trimmed, and it can be replayed."""
        lab, rng, size = self.lab, self.rng, self.rng.choice([256, 4096])
        self.mends()
        run = Run(lab, name := self.name("failing"), crashing_graph(rng, name, size), crashes=True)
        self.start(run, retain=2 * truth.CRASH)
        run.logs, run.streams["a"] = run.feeds, run.stream("a")
        # Until it has failed, it may rightly trim.
        run.due = lambda: min(Run.due(run), 2 * truth.CRASH - 1)  # type: ignore[assignment]
        lab.thread(f"{run.id}/a", lab.feeder, run, "a", run.streams["a"], False, False, steady=True)
        lab.thread(f"{run.id}/follow", lab.follower, run, "a", steady=True)
        self.await_status("failed-logs", run, lambda status: status["state"] == "failed")
        del run.due

        def logs_on() -> None:
            target = run.due() + RATE
            self.wait("failed-logs", lambda: run.followed["a"] >= target)
        with self.fault("failed graph"):
            logs_on()
        for _ in range(3):
            self.await_clean([run])
            self.any_faults()
            logs_on()
        self.end_feeds(run)
        self.await_clean([run])
        self.expect("failed-logs", "the first round of its feed", run.status["inputs"][0]["first"], 0)
        run("delete", refuse="it is logging")
        lab.retire(run)
        lab.insist(lambda: run("stop"))
        self.expect("failed-logs", "the end of its feed", lab.insist(lambda: lab.read(run, "a", 0)).reached, run.last)
        mended = Run(lab, self.name("mended"), run.graph | {"plugins": [str(truth.plugin())]}, run)
        done = lab.insist(lambda: run("replay", "--name", mended.name, "--graph", mended.file, "--from", 0,
                                      makes=mended.id, first=0, to=run.last))
        if done.code == 0:
            lab.read(mended, "out", 0)

    # Confined recovery

    def lose_one_cell(self) -> None:
        """One machine of a ring dies. No node of any other machine may run a round again."""
        lab = self.lab
        if not (ring := next((run for run in lab.runs if run.name == "ring"), None)):
            self.start(ring := Run(lab, "ring", ring_graph("ring", 2 * len(self.world.machines))))
            lab.load(ring)
        lab.insist(lambda: lab.call("rebalance", "--run", "ring"))
        self.mends()
        self.goes_on(rounds=4 * RATE)
        if not (before := self.is_clean(ring)):
            return
        victim = self.rng.choice(before["nodes"])["machine"]
        with self.rng.choice([self.crash, self.power_cut])(victim):
            time.sleep(1)
            self.goes_on("outlasts", 2 * RATE, fault="one cell's machine")
            after = until(lambda: lab.status(ring), 30)
        pairs = list(zip(before["nodes"], after["nodes"]))
        moved = [(old["machine"], new["machine"]) for old, new in pairs if old["machine"] != new["machine"]]
        spared = [(old, new) for old, new in pairs if old["machine"] != victim]
        if spared and after["rewinds"] == before["rewinds"] + 1:  # A second rewind is of a failure that is not known.
            back = [old["name"] for old, new in spared if (old["pid"], old["redone"]) != (new["pid"], new["redone"])]
            self.expect("confined", f"nodes that went back for {victim}, whose nodes went {moved}", back, [])

    def pile_up_cells(self) -> None:
        """Machines go one by one, so that the last three take in the nodes of all. Those then meet a storm."""
        self.mends()
        with ExitStack() as gone:
            for _ in self.world.machines[3:]:
                gone.enter_context(self.rng.choice([self.crash, self.power_cut, self.freeze])(self.pick()[0]))
                self.pause(1)
                with self.rng.choice([self.kill_node, self.freeze_node])(None):
                    self.pause(1)
                self.goes_on("outlasts", 2 * RATE, fault="cells pile up")
                self.wait("mends", self.has_all_copies)
            self.kill_storm()
            self.overlap(self.rng.randint(2, 5))
        self.goes_on()
        self.rng.choice([self.rebalance, self.calm_audit, self.stop_and_resume])()

    def has_all_copies(self) -> bool:
        time.sleep(.3)
        return all((status := self.lab.status(run)) and all(each.startswith("machine") for each in status["problems"])
                   for run in self.lab.runs)

    # Deleted files

    def delete_logs(self) -> None:
        """All logs are deleted under a running agent. A status that is clean six seconds later must be true."""
        self.mends()
        self.tainted.add(machine := [*self.tainted, *self.pick()][0])
        with self.fault("delete logs", machine, silent=True, files=[]):
            for path, *_ in self.world.log_files(machine):
                path.unlink(missing_ok=True)
        time.sleep(6)
        self.census("clean", self.lab.runs)

    # Declared streams

    def another_station(self) -> None:
        """A second digitiser sends other samples to the group, a little sooner, while receivers die and start."""
        run, world = self.main, self.world
        words = ["packets", "stranger", run.size, run.graph["rate"], run.began - .2, "239.77.0.1", "10.77.0.1", 1]
        rival = world.spawn("stranger", [sys.executable, "-S", truth.HERE / "source.py", *words])
        try:
            with self.fault("another station"):
                time.sleep(1)
            self.standby()
            self.any_faults()
            self.standby()
        finally:
            rival.kill()
            rival.wait()
