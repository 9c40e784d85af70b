"""Episodes with the requests and faults behind known bugs, whose numbers they give. As in faults.py, none excuses a lost round."""
import hashlib, json, os, shutil, subprocess as sp, time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGSTOP
import truth
from clients import PATIENCE, Run, small_graph
from faults import Nemesis
from world import TIDELOCK, sh, until


class Mishaps(Nemesis):
    def aside(self, verb, *words, at=None, input=b"", patience=PATIENCE):
        """A command whose frames and orders belong to none of the runs that the judge follows."""
        words, began = [verb, *map(str, words)], self.world.now()
        done = sp.run(["timeout", "-sKILL", str(patience), TIDELOCK, *words, *(at or self.world.at)], input=input, capture_output=True)
        self.world.note("aside", words=words, at=at, began=began, code=done.returncode, err=done.stderr.decode(errors="replace")[-400:])
        return done

    def expect(self, rule, what, got, right): self.world.note("expect", rule=rule, what=what, got=got, right=right)

    def ended_run(self, name, rounds, **options):
        run = self.lab.short_run(self.rng, f"{name}{next(self.lab.ids)}", rounds, **options)
        self.lab.insist(lambda: self.lab.read(run, "out", rounds - 1, rounds, follow=True)), self.lab.insist(lambda: run("stop"))
        self.lab.kept.append(run), self.lab.status(run)
        return run

    @contextmanager
    def dropping(self, kind, machine, match):
        def nft(rules): sh(f"nsenter --net={self.world.root}/{machine}.net nft '{rules}'")
        with self.fault(kind, machine):
            nft(f"add table ip deaf {{ chain input {{ type filter hook input priority 0; {match} drop; }}; }}")
            try: yield
            finally: nft("delete table ip deaf")

    # Mistakes in the network

    def same_address(self):
        """190, 210: an agent advertises another's address, and may refuse to. Then two other disks are lost, and the mistake is put right."""
        self.mends()
        world, heads = self.world, {log["machines"][0] for run in self.lab.runs for log in run.status["inputs"] + run.status["outputs"]}
        twin, other, *rest = sorted(world.machines, key=lambda m: (m in heads or m == self.main.status["coordinator"], self.rng.random()))
        with self.crash(twin), self.fault("same address", twin=twin, of=other), ExitStack() as later:
            agent = world.spawn(twin, [*world.command(twin), "--advertise", world.address[other]])
            time.sleep(5), self.lab.insist(lambda: self.main("stop")), self.lab.submit(self.main)  # Its logs choose their members anew.
            self.goes_on("outlasts", 8 * self.main.graph["rate"], fault="two agents at one address"), self.census("clean", self.lab.runs)
            later.enter_context(self.lose(self.rng.sample(rest, 2)))
            world.kill(twin), agent.wait()
        self.goes_on()

    def small_packets(self):
        """196: large packets do not reach a member of a log, as through a switch without jumbo frames."""
        self.mends()
        status = self.main.status
        members = [m for m in status["inputs"][0]["machines"][1:] if m != status["coordinator"]]
        busy = {node["machine"] for node in status["nodes"]} | {log["machines"][0] for log in status["inputs"] + status["outputs"]}
        with self.dropping("drop large packets", min(members, key=lambda m: (m in busy, self.rng.random())), "meta length > 1000"):
            time.sleep(10), self.census("clean", self.lab.runs)

    # Receivers

    def sky(self): return next(feed for feed in self.main.status["inputs"] if feed["name"] == "d")

    @contextmanager
    def no_sample_lost(self):
        """Gives the head and its warm standby, once they have settled."""
        def settled():
            was = self.sky()
            time.sleep(4)
            return was["standby"] and was["open"] and (was["machines"][0], was["standby"]) == (self.sky()["machines"][0], self.sky()["standby"]) and found.append(was) is None
        found = []
        self.mends(), self.wait("goes-on", settled)
        yield found[0]["machines"][0], found[0]["standby"]
        self.goes_on(rounds=3 * self.main.graph["rate"])
        self.world.note("standby", run=self.main.id, log="d", first=found[0]["acked"], to=self.main.seen["d"])

    def deaf(self, kind, machine): return self.dropping(kind, machine, "udp dport 7148")

    def deaf_head(self):
        """151: the head gets no packets, and its standby gets all."""
        with self.no_sample_lost() as (head, _), self.deaf("deaf head", head): time.sleep(12)

    def deaf_standby(self):
        """152: the standby gets no packets."""
        with self.no_sample_lost() as (_, standby), self.deaf("deaf standby", standby):
            self.wait("warm-is-true", lambda: self.sky()["standby"] != standby, 15, fatal=False, fault=f"{standby} gets no packets")

    def drain_both(self):
        """153: the head and its standby are drained together."""
        if len(self.world.machines) < 4: return
        with self.no_sample_lost() as machines, self.fault("drain", *machines):
            for machine in machines: self.lab.thread("drain", lambda _, machine: self.lab.call("drain", machine), machine)
            for thread, _ in self.lab.threads[-2:]: thread.join()
        for machine in machines: self.lab.insist(lambda: self.lab.call("drain", machine, "--undo"))

    def receive_without_etcd(self):
        """154: etcd is emptied and recovered, well within --hold."""
        with self.no_sample_lost(), self.fault("lose etcd", etcd=True):
            with self.power_cut(*self.world.members): self.world.reset_etcd()
            time.sleep(4), self.recover(len(self.world.machines))

    def frozen_generator(self):
        """150: a signal stops a source's program, and not the shell that started it."""
        self.mends()
        def is_generator(pid):
            try: words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
            except OSError: return False
            return b"fresh" in words and str(self.world.root / f"{feed}.starts").encode() in words
        feed = self.rng.choice("ab")
        for pid in [pid for machine in self.world.machines for pid in self.world.pids(machine) if is_generator(pid)][:1]:
            with self.signalled("freeze generator", pid, SIGSTOP): time.sleep(1), self.goes_on("outlasts", 2000, patience=40, fatal=False, fault="a frozen generator")

    # Full disks

    def feed_ahead(self):
        """197: a recording that is larger than the disks is fed as fast as it is taken, to a run with --retain."""
        self.mends()
        run, rounds, path = Run(self.lab, name := f"ahead{next(self.lab.ids)}", small_graph(self.rng, name, 4096, 5000)), 150000, self.world.root / "recording"
        stream = run.stream("a")
        with open(path, "wb") as file:
            for first in range(0, rounds, 1000): file.write(truth.frames(stream, first, first + 1000, run.size))
        self.lab.submit(run, rounds=rounds, retain=1000)
        def feed(_):
            with open(path, "rb") as file: run("feed", "a", file=file, sent=rounds, log="a", stream=stream, first=0, role="honest", patience=1e9, cancel=lambda: over)
        over = False
        with self.fault("feed ahead"):
            self.lab.thread(name, feed)
            try:
                while (saved := run.seen["out"]) < rounds:
                    self.wait("goes-on", lambda: (self.lab.status(run), time.sleep(.5)) and run.seen["out"] > saved, fault="a feed that is ahead of its graph")
                self.lab.read(run, "out", rounds - 500)
            finally: over = True
        path.unlink(), self.lab.insist(lambda: run("stop")), self.lab.insist(lambda: run("delete"))

    # Five machines or more, some of them down

    @contextmanager
    def short_handed(self):
        """All but three or four are off, and the run has gone on without them."""
        self.mends()
        with self.power_cut(*self.pick(len(self.world.machines) - self.rng.choice([3, 4]))):
            time.sleep(1), self.goes_on("outlasts", 1000, fault="short-handed")
            yield

    def lose_two_short_handed(self):
        """320: two of those that are left lose their disks."""
        if self.tainted: return
        with ExitStack() as stack:
            stack.enter_context(self.short_handed())
            for machine in (victims := self.pick(2)): self.back_up(machine)
            self.pause(2)
            with self.lose(victims): self.rng.random() < .5 and stack.close(), self.pause(1)
            self.pause(2)

    def storm_short_handed(self):
        with self.short_handed(): self.overlap(self.rng.randint(2, 5)), self.goes_on("outlasts", fault="short-handed, after a storm")

    # Racks and guests

    def lose_a_rack(self):
        """Three machines lose their power and their disks at once. The runs must go on without them, also through other faults."""
        self.mends()
        self.wait("mends", lambda: all((status := self.lab.status(run)) and status["racks"]["can_lose_one"] for run in self.lab.runs) or time.sleep(.3))
        racks, victim = self.world.racks, self.pick()[0]
        with self.lose([name for name in racks if racks[name] == racks[victim]]):
            self.overlap(self.rng.randint(0, 2))
            self.goes_on("outlasts", fault="a lost rack")

    def host_a_guest(self):
        """Another graph follows the main run's feeds from round 0, catches up, and goes on through faults."""
        guest, rounds = Run(self.lab, f"guest{next(self.lab.ids)}", self.lab.other_graph(self.main), self.main), self.main.due() + 8000
        self.expect("guest-whole", "its submission", self.lab.submit(guest, rounds, words=["--feeds-of", self.main.name]).code, 0)
        self.rng.choice([self.storm, self.flurry, self.blackout])(), self.goes_on()
        for log in guest.outputs:
            self.expect("guest-whole", f"the rounds of {log}", self.lab.insist(lambda: self.lab.read(guest, log, 0, rounds, follow=True)).reached, rounds)

    # Old disks and backups

    def recover_with_an_old_disk(self):
        """123: of the two that have the last rounds, one stays off and the other comes back old, and etcd is lost."""
        self.mends()
        world, (absent, old, behind) = self.world, self.main.status["inputs"][0]["machines"]
        self.back_up(old)
        with self.fault("recover with an old disk", etcd=True, partial=True):
            with ExitStack() as later, ExitStack() as sooner:
                sooner.enter_context(self.power_cut(behind)), self.goes_on("outlasts", 2000, fault="power cut")
                later.enter_context(self.power_cut(absent))
                with self.power_cut(old, *world.members), self.fault("old disk", of=old): world.restore(old), world.reset_etcd()
                sooner.close(), self.recover(2), time.sleep(3)
                for log in self.main.logs: self.lab.read(self.main, log, 0, patience=10)
            self.goes_on(), self.mends()

    def restore_a_backup(self):
        """121: etcd and every disk are restored and started, nothing is fed, and the original disks are put back."""
        world, everything = self.world, [*self.world.machines, *self.world.members]
        def put_back():
            for machine in world.machines: world.unmount(machine), os.replace(world.root / f"{machine}.original", world.root / f"{machine}.image"), world.mount(machine)
        self.mends(), self.lab.shut_out(), time.sleep(2)
        self.snapshot(), [*map(self.back_up, world.machines)]
        self.lab.held = False
        self.goes_on(rounds=2000), self.lab.shut_out()
        with self.fault("restore a backup", etcd=True, partial=True):
            with self.power_cut(*everything):
                for machine in world.machines:
                    world.unmount(machine), os.rename(world.root / f"{machine}.image", world.root / f"{machine}.original"), world.restore(machine)
                world.reset_etcd(self.snapshots[-1])
            time.sleep(8)
            with self.power_cut(*world.machines, then=put_back): pass
            time.sleep(5), self.recover(len(world.machines))
            self.lab.held = False
            self.goes_on(), self.mends()

    def drain_the_last_copy(self):
        """120: one round of a feed has rotted, unnoticed, on all but the machine that is drained."""
        if self.tainted: return
        run = self.ended_run("rotten", 3000)
        self.wait("mends", lambda: self.is_clean(run) or time.sleep(.3)), self.mends()
        sound, round = self.rng.choice(run.status["inputs"][0]["machines"]), self.rng.randrange(100, 2000)
        with self.fault("rot all but one copy", silent=True):
            for path, log, _, first, *_ in (file for machine in self.world.machines if machine != sound for file in self.world.log_files(machine, run.hex)):
                if log == 0 and 0 <= (at := (round - first) * (run.size + 8) + 5) < path.stat().st_size: self.flip(path, [at])
            self.lab.insist(lambda: self.lab.call("drain", sound)), time.sleep(3)
            self.lab.insist(lambda: self.lab.call("drain", sound, "--undo"))
            self.wait("last-copy", lambda: self.lab.read(run, "a", 0, patience=10).code == 0 or time.sleep(1), 30, fault=f"round {round} was sound only on {sound}")

    def lose_the_clusters_key(self):
        """172: the cluster's own record is deleted from etcd, with a machine away and runs that have been closed."""
        for _ in range(4): self.ended_run("closed", 300)
        self.mends(), time.sleep(8)
        with self.power_cut("m0"), self.fault("lose etcd", etcd=True):
            time.sleep(12)
            with self.fault("delete keys", keys=["/tidelock/cluster"]): self.world.etcdctl("del", "/tidelock/cluster"), time.sleep(3)
            self.lab.call("recover", "--machines", len(self.world.machines) - 1, patience=45), self.world.bury()
        self.goes_on()

    # Unusual requests

    def leading_zeros(self):
        """239: numbers as printf %06d writes them."""
        run = self.lab.short_run(self.rng, f"zeros{next(self.lab.ids)}", 3000, rounds=3000, retain=2000, digits=6)
        self.wait("finishes", lambda: (status := self.lab.status(run)) and status["state"] == "done" or time.sleep(.3))
        self.lab.kept.append(run)

    def slow_resumption(self):
        """191: a run is resumed at a rate that dates its first round centuries back."""
        run = self.ended_run("slow", 3000)
        self.lab.submit(run, rate="0.000001", insist=False, patience=20, unproven=True), time.sleep(3), run("stop", patience=20), time.sleep(5)
        before = self.lab.status(self.main, patience=30)
        self.goes_on(rounds=10 * self.main.graph["rate"])
        after = self.lab.status(self.main, patience=30)
        self.expect("runs-apart", "fewer than three rewinds of another run", bool(before and after) and after["rewinds"] - before["rewinds"] < 3, True)

    def pin_a_replay(self):
        """237: a replay is pinned, and the run whose input it has borrowed is trimmed. It may refuse the pin."""
        run = self.lab.short_run(self.rng, f"lender{next(self.lab.ids)}", 3000, retain=3000, rate="max", words=["--checkpoint-every", 500])
        self.lab.insist(lambda: self.lab.read(run, "out", 2999, 3000, follow=True))
        new = Run(self.lab, f"replay{next(self.lab.ids)}", run.graph, run, 1200)
        if self.lab.insist(lambda: run("replay", "--name", new.name, "--from", 1200, "--to", 2000, makes=new.id, first=1200, to=2000)).code == 0: self.lab.pin(new, 1200, 2000)
        for rounds in (6000, 9000, 12000, 15000): self.lab.top_up(run, rounds), time.sleep(1)
        until(lambda: (status := self.lab.status(run)) and status["inputs"][0]["first"] > 2500 or time.sleep(.5), 10)
        if new.pins: self.lab.audit(self.rng, new, 1200, 2000, final=True)
        self.lab.insist(lambda: run("stop"))

    def import_a_recorded_feed(self):
        """230: an archive has a wide feed that no output depends on."""
        name, rounds, root = f"wide{next(self.lab.ids)}", 5000, self.world.root
        graph = small_graph(self.rng, name, 65536, 20000)
        graph["node"].append({"name": "wide", "stage": "input"})
        graph["link"][0]["frame"] = graph["output"][0]["frame"] = 4
        (root / "wide.toml").write_text(truth.toml(graph))
        fed, run = os.urandom(65536 * 100) * (rounds // 100), ["--run", name]
        steps = [(["submit", root / "wide.toml"], b""), (["feed", "wide", *run], fed), (["feed", "a", *run], os.urandom(4 * rounds)), (["read", "out", "--follow", "--to", rounds, *run], b""),
                 (["stop", *run], b""), (["export", root / name, "--quick", *run], b""), (["delete", *run], b""), (["import", root / name], b"")]
        failed = next((words[0] for words, data in steps if self.aside(*words, input=data).returncode != 0), None)
        self.expect("import-whole", "the first command to fail", failed, None)
        if not failed:
            back = self.aside("read", "--feed", "wide", *run).stdout
            self.expect("import-whole", "the size and hash of the imported feed", *([len(data), hashlib.sha256(data).hexdigest()] for data in (back, fed)))
        self.aside("stop", *run), self.aside("delete", *run), shutil.rmtree(root / name, ignore_errors=True)

    # A cluster in a folder

    def copied_folder(self):
        """233, 234: orders and frames are sent to copies of the folder. Whatever they say, the original must not feel them."""
        ended, fed, copy = self.ended_run("ended", 500), self.lab.short_run(self.rng, f"fed{next(self.lab.ids)}", 300), self.world.root / "copy"
        self.lab.kept.append(fed)
        def states(): return {run["name"]: run["state"] for run in json.loads(self.aside("runs", "--json").stdout) if run["name"] in (ended.name, fed.name, "stray")}
        before = states()
        for words in self.rng.sample(orders := [["delete", "--run", ended.name], ["stop", "--run", fed.name], ["feed", "a", "--run", fed.name, "--from", 300],
                                                ["submit", fed.file, "--name", "stray"]], len(orders)):
            with self.fault("copied folder"):
                sp.run(["cp", "-a", self.world.root / "night", copy], stderr=sp.DEVNULL)
                self.aside(*words, at=["--dir", str(copy)], input=os.urandom(100 * fed.size), patience=30)
                shutil.rmtree(copy, ignore_errors=True)
        self.expect("copy-apart", "the original's runs", states(), before)
        self.expect("copy-apart", "the rounds of the original's feed", (status := self.lab.status(fed)) and status["inputs"][0]["acked"], 300)
        self.lab.top_up(fed, 600), self.lab.insist(lambda: fed("stop"))
