"""Episodes that mix what the others play apart: uneven racks, guests that stay all night, a run that fails and is
resumed, confined recovery behind deep links, and machines that stay away.
As in faults.py, none excuses a lost round."""

import collections
import shutil
import time
from contextlib import ExitStack
from signal import SIGKILL
from typing import Any

import truth
from clients import Run, large_graph, small_graph
from guests import RATE, RETENTION, Guests, ring_graph
from world import until


def not_yet() -> bool:
    time.sleep(0.3)
    return False


class Further(Guests):
    # Racks

    def by_rack(self) -> list[list[str]]:
        racks = collections.defaultdict(list)
        for machine in self.world.machines:
            racks[self.world.racks.get(machine) or machine].append(machine)
        return list(racks.values())

    def losable(self, gone: Any = ()) -> Any:
        """A rack without which the rest are enough for a run to go on, most often one with a part to play."""
        left = [rack for rack in self.by_rack() if rack[0] not in gone]
        fit = [
            rack
            for rack in left
            if len(left) > 2 and sum(map(len, left)) - len(rack) >= (3 if len(self.world.machines) >= 5 else 2)
        ]
        return next((rack for machine in self.pick(99) for rack in fit if machine in rack), None)

    def may_lose_a_rack(self) -> None:
        """Waits until status says so, and looks at once whether it is true."""

        def says_so(run: Run) -> Any:
            return (status := self.lab.status(run, patience=30)) and status["racks"]["can_lose_one"] and status

        self.wait("racks-mend", lambda: all(map(says_so, self.lab.runs)) or not_yet(), 180)
        for run in [run for run in self.lab.kept if run.hex][:5]:
            if before := says_so(run):
                began, files = (
                    self.world.now(),
                    [file for file in self.world.holdings(run.hex, run.size) if file["machine"] not in self.busy],
                )
                if after := says_so(run):
                    self.world.note("census", why="racks", run=run.id, began=began, files=files, status=[before, after])

    def lose_racks_in_turn(self) -> None:
        """A rack goes for good, and as soon as status allows it another."""
        self.mends()
        with ExitStack() as stack:
            gone: list[str] = []
            while rack := self.losable(gone):
                self.may_lose_a_rack()
                stack.enter_context(self.fault("lose a rack"))
                stack.enter_context(self.lose(rack))
                gone += rack
                time.sleep(1)
                self.goes_on("rack-outlasts", fault=f"{gone} are gone")
                if self.rng.random() < 0.3:
                    break

    def lose_a_rack_in_a_storm(self) -> None:
        """A rack may be lost at any moment, also while other machines are away."""
        self.mends()
        self.may_lose_a_rack()
        rack = self.losable()
        self.busy.update(rack)
        with ExitStack() as stack:
            for step in self.rng.sample(["back up", "fault", "fault", "rack"], self.rng.randint(2, 3)):
                if step == "back up":
                    [*map(self.back_up, rack)]
                elif step == "fault":
                    stack.enter_context(self.passing())
                elif others := [each for each in self.by_rack() if not self.busy & set(each)]:
                    stack.enter_context(self.hurt_rack(self.rng.choice(others)))
                    time.sleep(2)
                self.pause(2.5)
            self.busy.difference_update(rack)
            with self.fault("lose a rack"), self.lose(rack):
                if self.rng.random() < 0.5:
                    stack.close()
                self.pause(1.5)
            self.overlap(self.rng.randint(0, 2))

    def hurt_rack(self, rack: list[str]) -> Any:
        world = self.world
        return self.rng.choice(
            [
                lambda: self.power_cut(*rack),
                lambda: self.undone("isolate a rack", rack, lambda: world.isolate(*rack), None),
                lambda: self.undone("freeze a rack", rack, lambda: world.freeze(*rack), lambda: world.wake(*rack)),
            ]
        )()

    def rack_away(self) -> None:
        self.mends()
        self.may_lose_a_rack()
        with self.hurt_rack(self.losable()):
            time.sleep(1)
            self.goes_on("rack-outlasts", 1000, fault="a rack is away")
            self.pause()

    def one_rack_left(self) -> None:
        """The others are cut off, one after another. Nothing may be acknowledged, for the last may be lost too."""
        self.mends()
        self.may_lose_a_rack()
        last = max(self.by_rack(), key=lambda rack: (len(rack), self.rng.random()))
        with ExitStack() as stack:
            for rack in (rack for rack in self.by_rack() if rack != last):
                stack.enter_context(self.undone("isolate a rack", rack, lambda: self.world.isolate(*rack), None))
                self.pause(2)
            time.sleep(1)
            with self.window("one-rack"):
                time.sleep(6)
            if self.rng.random() < 0.5:
                with self.fault("lose a rack"), self.lose(last):
                    stack.close()
                    self.pause()

    def move_racks(self) -> None:
        """The machines are dealt into other racks, and restarted one by one."""
        self.mends()
        self.ended_run("ended", 1500)
        world = self.world
        with self.fault("move racks"):
            for machine, rack in zip(world.machines, self.rng.sample(world.planned, len(world.planned))):
                if rack != world.racks.get(machine):
                    with self.crash(machine):
                        world.racks[machine] = rack
                    self.pause(1)
            time.sleep(2)
            world.note("racks", racks=self.by_rack())
        self.lose_racks_in_turn()

    # Guests that stay all night

    def tenants(self) -> list[Run]:
        return [run for run in self.lab.runs if run.of]

    def take_tenants(self) -> None:
        """One has the host's shape, one begins later, and one also has a feed of its own."""
        lab, rng, host = self.lab, self.rng, self.rng.choice([run for run in self.lab.runs if run.moody] or [self.main])
        rate, owner = host.graph["rate"], small_graph(rng, self.name("owner"), host.size, host.graph["rate"])
        owner["node"].insert(1, {"name": "own", "stage": "input"})
        owner["link"].append({"from": "own", "to": "z", "delay": 16, "bound": 64})
        tags: Any
        for graph, later, tags in [
            (large_graph(rng, self.name("early"), host.size, rate, host.feeds), False, {}),
            (small_graph(rng, self.name("late"), host.size, rate), True, {}),
            (owner, rng.random() < 0.7, {"own": ["own"]}),
        ]:
            guest = self.invite(
                host, graph, later * max(100, host.seen["a"] + rng.choice([-rate, 0, 2 * rate])), **tags
            )
            guest.began, guest.words = host.began, ["--feeds-of", host.name, *rng.choice([[], ["--from", "now"]])]
            if tags:
                guest.feed_from = guest.followed["own"] = max(0, guest.first - 16)
                guest.logs = ["own", *guest.outputs]
                lab.thread(f"{guest.id}/own", lab.feeder, guest, "own", guest.stream("own"), False, False, steady=True)
                lab.thread(f"{guest.id}/follow/own", lab.follower, guest, "own", steady=True)
            self.follow(guest)
            self.goes_on()
            lab.thread(f"{guest.id}/browse", lab.browser, guest)

    def brief_guest(self) -> None:
        """It has a first and a last round, and perhaps both lie in the future."""
        lab, first = self.lab, max(100, self.main.seen["a"] + self.rng.randint(-3000, 2000))
        guest, to = (
            Run(
                lab,
                name := self.name("brief"),
                small_graph(self.rng, name, self.main.size, self.main.graph["rate"]),
                self.main,
                first,
                guest=True,
            ),
            first + self.rng.randint(1, 2500),
        )
        lab.submit(guest, to, words=["--feeds-of", self.main.name, "--from", first])
        self.overlap(self.rng.randint(1, 3))
        self.await_status("guest-whole", guest, lambda status: status["state"] == "done")
        self.expect(
            "guest-span", "the end of its output", lab.insist(lambda: lab.read(guest, "out", first)).reached, to
        )
        lab.kept.append(guest)

    def rerun_a_tenant(self) -> None:
        """It is pinned, audited, and exported, and its archive is audited with no cluster."""
        self.mends()
        lab, guest, folder = self.lab, self.rng.choice(self.tenants()), self.world.root / self.name("archive")
        if guest.seen["out"] < guest.first + 5000:
            self.goes_on(rounds=5000)

        def pins() -> int:
            return len(until(lambda: lab.status(guest.of), 30)["pins"])

        first, before = self.rng.randrange(guest.first + 3000, guest.seen["out"] - 1000), pins()
        if (
            guest(
                "pin",
                "--from",
                first,
                "--to",
                first + 900,
                "--name",
                pin := self.name("p"),
                first=first,
                to=first + 900,
            ).code
            == 0
        ):
            self.expect("guest-pins", "the host's pins under a guest's", pins(), before + 1)
            guest("unpin", pin)
            self.expect("guest-pins", "the host's pins afterwards", pins(), before)
        lab.audit(self.rng, guest, first, first + 900, final=True)
        if guest("export", folder, "--from", first, "--to", first + 900, first=first, to=first + 900).code == 0:
            guest("audit", folder, at=[], archive="sound")
        shutil.rmtree(folder, ignore_errors=True)

    def erase_tenants_output(self) -> None:
        self.mends()
        if (guest := self.rng.choice(self.tenants())).seen["out"] > guest.first + 600:
            self.erase(guest, guest.first, self.rng.choice([guest.first + 21, guest.seen["out"] - 200]))

    def lose_two_under_a_guest(self) -> None:
        """Its host has trimmed the guest's beginning. Two machines are lost, most often a pair that share snapshots."""
        lab, machines = self.lab, self.world.machines
        if not (sky := next((run for run in lab.runs if run.name == "sky"), None)):
            self.start(sky := Run(lab, "sky", small_graph(self.rng, "sky", 256, RATE)), retain=RETENTION)
            lab.load(sky)
        if not self.tenants():
            self.follow(
                self.invite(sky, small_graph(self.rng, self.name("late"), 256, RATE), sky.seen["a"] + 100)
            ).began = sky.began
        guest = self.tenants()[0]
        self.await_status("goes-on", sky, lambda status: status["inputs"][0]["first"] > guest.first)
        self.mends()
        at = machines.index(self.rng.choice(guest.status["nodes"])["machine"])
        with self.lose([machines[at], machines[at - self.rng.choice([1, *[len(machines) // 2] * 3])]]):
            time.sleep(2)
        self.goes_on(rounds=2000)

    # A run that fails, and is resumed

    def moody(self) -> Any:
        """Its stage crashes while a file is there."""
        if not (run := next((run for run in self.lab.runs if run.moody), None)):
            graph = large_graph(self.rng, "moody", 256, RATE, "ab") | {
                "plugins": [str(truth.plugin(mood=self.world.root / "mood"))]
            }
            run = Run(self.lab, "moody", graph, crashes=True)
            run.moody = True
            self.start(run, retain=None if self.hosts else self.rng.choice([None, 4000]))
            self.lab.load(run)
            self.goes_on(rounds=2000)
        return run

    def moody_host(self) -> None:
        self.hosts = True
        self.moody()
        self.take_tenants()

    def fail_and_resume(self) -> None:
        lab, run, mood = self.lab, self.moody(), self.world.root / "mood"
        self.mends()
        before, began, run.logs = until(lambda: lab.status(run), 30), time.time(), run.feeds
        with self.fault("failed graph"):
            mood.touch()
            self.await_status("failed-logs", run, lambda status: status["state"] == "failed")
        time.sleep(2)
        firsts = [feed["first"] for feed in until(lambda: lab.status(run), 30)["inputs"]]

        def erase() -> None:
            self.mends()
            self.erase(run, run.oldest("out") + 300 * bool(run.retain), run.seen["out"] - 100)

        for episode in (
            episodes := self.rng.sample(
                [
                    self.storm,
                    self.flurry,
                    self.lose_disks,
                    self.lose_in_a_storm,
                    self.blackout,
                    self.lasting,
                    self.drain,
                    self.plain_recovery,
                    erase,
                ],
                2,
            )
        ):
            self.world.note("episode", name=f"{episode.__name__} while failed")
            episode()
            self.goes_on("failed-logs")
        self.mends()
        status = until(lambda: lab.status(run), 30)
        self.expect(
            "failed-says", "its state, and whether it logs", [status["state"], status["logging"]], ["failed", True]
        )
        self.expect(
            "failed-keeps", "the first rounds of its feeds", [feed["first"] for feed in status["inputs"]], firsts
        )
        run("delete", refuse="it is logging")
        mood.unlink()
        lab.submit(run, retain=run.options["retain"], pacing=run.options["pacing"])
        run.logs, target = run.feeds + run.outputs, min(run.seen[feed] for feed in run.feeds)
        self.wait("failed-resumes", lambda: min(run.followed.values()) >= target)
        if not self.world.skew and before["scheduled"]:
            due, now = (
                before["scheduled"] + (time.time() - began - 2) * RATE,
                until(lambda: lab.status(run), 30)["scheduled"],
            )
            self.expect(
                "failed-resumes",
                f"whether {now} rounds are the {due:.0f} that were due, after {[each.__name__ for each in episodes]}",
                (now or 0) >= due,
                True,
            )

    def plain_recovery(self) -> None:
        """etcd is emptied or put back, with every machine there."""
        self.mends()
        snapshot, world = self.rng.choice([None, *self.snapshots[-2:]]), self.world
        with self.fault("lose etcd", etcd=True, snapshot=bool(snapshot)):
            with self.power_cut(*self.rng.choice([[], world.machines, self.pick(2)]), *world.members):
                world.reset_etcd(snapshot)
                self.pause(1)
            self.beside(lambda: self.lab.call("recover", "--machines", len(world.machines), "--wait", 90), partial=True)
            self.goes_on()
            self.lab.call("runs", "--json")
        self.snapshot()

    # Confined recovery

    def confine(self) -> None:
        """A node, a machine, or two machines in a row fail, or one is drained, in a ring with chords and perhaps deep
        links. No other machine's node may go back."""
        lab, rng, count = self.lab, self.rng, 2 * len(self.world.machines)
        if not (web := next((run for run in lab.runs if run.name == "web"), None)):
            graph, deep = ring_graph("web", count), rng.choice([8, 100, 400])
            graph["link"] += [{"from": f"r{rng.randrange(count)}", "to": f"r{rng.randrange(count)}"} for _ in range(4)]
            for link in graph["link"]:
                link |= {"delay": (delay := rng.choice([8, deep])), "bound": 2 * delay + 48}
            self.start(web := Run(lab, "web", graph))
            lab.load(web)
        self.mends()
        lab.insist(lambda: web("stop"))
        lab.submit(web)  # So that each machine has one cell.
        self.goes_on(rounds=6 * RATE)
        self.mends()
        if not (before := self.is_clean(web)):
            return
        node, second = rng.sample(before["nodes"], 2)
        victims, kind = [node["machine"]], rng.choice(["node", "machine", "machine", "two", "two", "drain"])
        with ExitStack() as stack:
            if kind == "node":
                stack.enter_context(self.signalled("kill node", node["pid"], SIGKILL))
            elif kind == "drain":
                stack.enter_context(self.fault("drain", *victims))
                lab.insist(lambda: lab.call("drain", victims[0]))
                stack.callback(lab.insist, lambda: lab.call("drain", victims[0], "--undo"))
            else:
                stack.enter_context(rng.choice([self.crash, self.power_cut, self.freeze, self.isolate])(victims[0]))
            if kind == "two" and second["machine"] not in victims:
                time.sleep(rng.uniform(0, 1.5))
                victims.append(second["machine"])
                stack.enter_context(rng.choice([self.crash, self.power_cut])(victims[1]))
            time.sleep(1)
            self.goes_on("outlasts", 4 * RATE, fault=f"confined: {kind}")
            self.world.note(
                "struck", kind=kind, victims=victims, before=before, after=until(lambda: lab.status(web, events=30), 30)
            )

    # Machines that stay away

    def two_at_work(self) -> None:
        """Of five or more, all but two are cut off. Nothing may be acknowledged until a third is back."""
        self.mends()
        with ExitStack() as stack:
            for machine in self.pick(len(self.world.machines) - 2):
                stack.enter_context(self.isolate(machine))
                self.pause(2)
            time.sleep(1)
            with self.window("two-at-work"):
                time.sleep(5)

    def one_stays_off(self) -> None:
        """793, 860: after a power cut, one machine of coded feeds does not return."""
        self.mends()
        if self.tainted or any(len(feed["machines"]) < 5 for run in self.lab.runs for feed in run.status["inputs"]):
            return
        absent, world = self.pick()[0], self.world
        with self.fault("one stays off", absent):
            with self.fault("blackout", *world.machines, etcd=True):
                world.power_off(*world.machines, *world.members)
                self.census("blackout", self.lab.runs)
                for name in world.members + world.machines:
                    name == absent or world.start(name)
            self.goes_on("coded-goes-on", patience=45, fatal=False, fault=f"{absent} stays off")
            world.start(absent)

    def three_off(self) -> None:
        """313: the graph may wait for them, but no round may go."""
        self.mends()
        with self.fault("three off"), self.power_cut(*self.pick(3)):
            time.sleep(4)
            self.overlap(self.rng.randint(0, 3))

    def cut_from_head(self) -> None:
        """Clients cannot reach a log's head, and must get by through the other members."""
        self.mends()
        log = self.rng.choice(self.main.status["inputs"] + self.main.status["outputs"])
        with self.cut("cut from a head", [(log["machines"][0], "client"), ("client", log["machines"][0])]):
            time.sleep(1)
            self.goes_on("round-the-head", 500, fault=f"clients are cut off from the head of {log['name']}")
            self.wait(
                "round-the-head",
                lambda: self.lab.read(self.main, log["name"], self.main.seen[log["name"]] - 100, patience=30).code == 0,
                45,
                fatal=False,
                fault="a plain read",
            )
