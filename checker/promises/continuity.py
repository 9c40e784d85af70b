"""Episodes for an observatory that never stops: a new key, a night that is exported as it goes, and `switch`."""
import random
import shlex
import subprocess as sp
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import truth
from clients import Run, large_graph, small_graph
from further import Further, not_yet
from guests import RATE, Graph
from world import TIDELOCK, until

SIZE = 512
FLAGGED = b"\x80" * SIZE


class Continuity(Further):
    # A new key

    def change_key(self) -> None:
        """As docs/deploy.md says. The change may be cut short, and a machine may be off or keep the old key a while."""
        lab, world, rng = self.lab, self.world, self.rng
        self.mends()
        self.back_up(self.pick()[0])
        self.wait("goes-on", lambda: self.sky()["standby"] and self.sky()["open"])
        live = self.sky()
        old, new = world.root / "old.key", world.root / "new.key"
        old.write_bytes((world.root / "key").read_bytes())
        new.write_bytes(sp.run([TIDELOCK, "key", "new"], capture_output=True, check=True).stdout)
        with ExitStack() as off:
            if rng.random() < .5:
                off.enter_context(self.power_cut(self.pick()[0]))
                self.goes_on("outlasts", fault="off for a change of key")
            with self.fault("change key", *world.machines, etcd=True):
                lab.shut_out()
                agents = {name: world.processes.pop(name) for name in world.machines if name in world.processes}
                self.expect("pause", "pause", lab.insist(lambda: lab.call("pause")).code, 0)
                self.wait("pause", lambda: all(agent.poll() is not None for agent in agents.values()), 30)
                for _ in range(rng.randint(0, 3)):
                    self.aside("key", "change", "--to", new, patience=round(rng.uniform(.01, .08), 3))
                self.wait("new-key", lambda: self.aside("key", "change", "--to", new).returncode == 0, 20)
                (world.root / "key").write_bytes(new.read_bytes())
                for name, agent in agents.items():  # With the clocks that it had, since its receivers have gone on.
                    world.processes[name] = world.spawn(name, agent.args[2:])
                undone = lab.insist(lambda: lab.call("pause", "--undo", *["--machines", 0] * (not world.port)))
                self.expect("pause", "pause --undo", undone.code, 0)
                lab.held = False
            self.goes_on()
        self.goes_on()
        world.note("standby", run=self.main.id, log="d", first=live["acked"], to=self.main.seen["d"])
        stale = self.aside("stop", "--run", "main", at=[*world.at[:-1], str(old)], patience=20)
        self.expect("new-key", "whether the old key can stop a run", stale.returncode == 0, False)

    # export --follow

    def export_through_faults(self) -> None:
        """A run with a short retention is followed by exports that are killed, and whose command fails."""
        lab, rng = self.lab, self.rng
        self.mends()
        name, size = self.name("night"), rng.choice([256, 1024, 4096])
        recording = {"name": name, "rate": RATE, "defaults": {"frame": size},
                     "node": [{"name": feed, "stage": "input"} for feed in "ab"]}
        graphs = [recording, small_graph(rng, name, size, RATE), large_graph(rng, name, size, RATE, "ab")]
        self.start(run := Run(lab, name, rng.choice(graphs)), retain=4 * RATE)
        kinds = [[], ["--only-outputs"]][:1 + bool(run.outputs)]
        folders = [self.world.root / self.name("export") for _ in kinds]
        threads = [threading.Thread(target=self.export_all, args=[run, *each], daemon=True)
                   for each in zip(folders, kinds)]
        for thread in threads:
            thread.start()
        self.await_status("exports", run, lambda status: len(status["pins"]) == len(kinds))
        run.began = time.time()
        lab.load(run)
        for _ in range(rng.randint(2, 3)):
            self.any_faults()
        self.end_feeds(run)
        self.wait("finishes", lambda: min(run.followed.values()) >= run.last)
        lab.retire(run)
        self.beside(lambda: run("stop"))
        self.wait("exports", lambda: not any(thread.is_alive() for thread in threads), 240)
        status = until(lambda: lab.status(run), 30)
        leased = [pin for pin in status["pins"] if pin["name"].startswith("export-")]
        self.expect("exports", "the pins that are left", status["pins"], leased)
        # That of an export which was killed lapses a minute later.
        self.wait("exports", lambda: (now := lab.status(run)) and not now["pins"] or not_yet(), 90)
        for folder, kind in zip(folders, kinds):
            self.read_tape(run, folder / "tape", run.outputs if kind else run.logs)

    def export_all(self, run: Run, folder: Path, kind: list[str]) -> None:
        rng = random.Random(f"{self.lab.seed}/{folder.name}")
        (tape := folder / "tape").mkdir(parents=True)
        then = (f'[ $(od -An -N1 -tu1 /dev/urandom) -gt 25 ] && cd {shlex.quote(str(tape))} && '
                'cp -a "$1" .$$ && { [ -e "${1##*/}" ] || mv -T .$$ "${1##*/}"; } && rm -r "$1"')
        words = [folder / "staging", "--run", run.name, "--follow", "--every", rng.choice([1700, "3s"]), *kind,
                 "--then", then, *rng.choice(["", "--quick", "--piece-mib 1"]).split()]
        while not self.lab.ended:
            done = self.aside("export", *words, patience=round(rng.uniform(3, 40), 2))
            if done.returncode == 0:
                return
            self.expect("exports", f"a refusal: {done.stderr[-300:]!r}", done.returncode == 2, False)
            time.sleep(1)

    def read_tape(self, run: Run, tape: Path, logs: list[str]) -> None:
        """The judge compares the frames, as those of any read."""
        reached = dict.fromkeys(logs, 0)
        for archive in sorted(tape.glob(f"{run.name}-*")):
            first, end = map(int, archive.name.split("-")[1:])
            verdict = sp.run([TIDELOCK, "audit", archive], capture_output=True, text=True)
            self.expect("exports", f"{archive.name}: {verdict.stdout} {verdict.stderr[-300:]}", verdict.returncode, 0)
            for log in (log for log in logs if first <= reached[log] < min(end, run.last)):
                reached[log] = run("read", "--archive", archive, log, *["--feed"] * (log in run.feeds), "--from", first,
                                   "--to", to := min(end, run.last), at=[], log=log, first=first, to=to).reached
        self.expect("exports", f"how far the archives of {run.name} go with no gap", reached,
                    dict.fromkeys(logs, run.last))

    # switch

    def report(self, name: str) -> Any:
        result = self.lab.call("status", "--json", "--run", name, patience=30)
        return result.out if result.code == 0 else None

    def await_standbys(self, names: list[str]) -> None:
        def has_them(status: Any) -> bool:
            return not status or status["state"] != "running" or all(feed["standby"] for feed in status["inputs"])
        self.wait("goes-on", lambda: all(has_them(self.report(name)) for name in names) or not_yet())

    def write(self, graph: Graph) -> Path:
        (path := self.world.root / f"{graph['name']}.toml").write_text(truth.toml(graph))
        return path

    def switch_through_faults(self) -> None:
        """Live packets, and a recording and its guest that are replaced thrice. One machine fails at a time."""
        world, rng, start = self.world, self.rng, int(time.time())
        self.mends()
        streams = {feed: f"{truth.QUIET}packets{feed}{start}" for feed in "ab"}
        groups = {feed: f"239.77.1.{i + 1}" for i, feed in enumerate(streams)}
        senders = [world.spawn("digitiser", [sys.executable, "-S", truth.HERE / "source.py", "stamped", streams[feed],
                                             SIZE, RATE, start, groups[feed], "10.77.0.1"]) for feed in streams]
        receiver = ("tidelock receive --listen {}:7148 --station 0 --sender 10.77.0.1 --interface eth0 "
                    f"--start {time.strftime('%Y-%m-%dT%H:%M:%S', time.gmtime(start))} --sample-rate {SIZE * RATE}")

        def design() -> tuple[Graph, Graph]:
            return ({"name": self.name("sky"), "rate": RATE, "defaults": {"frame": SIZE, "params": {"start": start}},
                     "node": [{"name": feed, "stage": "input", "receiver": receiver.format(group)}
                              for feed, group in groups.items()]}, small_graph(rng, self.name("core"), SIZE, RATE))
        skies, cores = ([graph] for graph in design())
        self.aside("submit", self.write(skies[0]))
        self.await_standbys([skies[0]["name"]])
        heard = int((time.time() - start + 1) * RATE)
        self.aside("submit", self.write(cores[0]), "--feeds-of", skies[0]["name"], "--from", heard)
        hosts = [skies[0]]
        for _ in range(3):
            sky, core = design()
            words = ["--next", cores[-1]["name"], core["name"], self.write(core)]
            if rng.random() < .8:
                words += ["--next", skies[-1]["name"], sky["name"], self.write(sky)]
                skies.append(sky)
            cores.append(core)
            hosts.append(skies[-1])
            self.go_over(words, [sky["name"] for sky in skies[-2:]])
            # Until the old guest has reached its last round, its recording is rightly not replaced.
            self.wait("switches", lambda: (self.report(cores[-2]["name"]) or {}).get("state") == "done" or not_yet())
        end = int((time.time() - start) * RATE)
        self.wait("switches", lambda: (last := self.report(cores[-1]["name"])) and last["outputs"][0]["saved"] > end)
        for graph in cores[-1], skies[-1]:
            self.wait("switches", lambda: self.aside("stop", "--run", graph["name"]).returncode == 0)
        for sender in senders:
            sender.kill()
        self.compare_nights(streams, skies, list(zip(cores, hosts)), range(heard, end))

    def go_over(self, words: list[Any], recordings: list[str]) -> None:
        rng = random.Random(self.rng.random())
        results: list[Any] = []

        def insist() -> None:
            for patience in [round(rng.uniform(.1, most), 2) for most in (1, 3, 12)] + [120] * 3:
                if not results or b"or later, or now" in results[-1].stderr:  # Then nothing has begun.
                    at = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + rng.randint(20, 30)))
                results.append(self.aside("switch", "--at", at, *words, patience=patience))
                if results[-1].returncode == 0:
                    return
        (thread := threading.Thread(target=insist, daemon=True)).start()
        while thread.is_alive():
            kind = self.rng.choice([self.power_cut, self.crash, self.freeze, self.isolate, self.hurt_etcd,
                                    self.cut_client, self.hang_disk])
            with kind(self.pick()[0]):
                self.pause(3)
            self.mends()
            self.await_standbys(recordings)
        self.expect("switches", f"switch {words}: {results[-1].stderr[-400:]!r}", results[-1].returncode, 0)

    def whole(self, graph: Graph, log: str) -> tuple[int, bytes]:
        status = until(lambda: self.report(graph["name"]), 60)
        self.expect("switches", f"the state of {graph['name']}", status["state"], "done")
        first = next(each["first"] for each in status["inputs"] + status["outputs"] if each["name"] == log)
        words = ["--run", graph["name"], log, *["--feed"] * (log != "out"), "--from", first]
        return first, until(lambda: (done := self.aside("read", *words)).returncode == 0 and done, 60).stdout

    def compare_nights(self, streams: dict[str, str], skies: list[Graph], guests: list[tuple[Graph, Graph]],
                       span: range) -> None:
        logged = {(sky["name"], feed): self.whole(sky, feed) for sky in skies for feed in streams}
        for feed, stream in streams.items():
            missing, wrong = set(span), []
            for first, data in (logged[sky["name"], feed] for sky in skies):
                for r in range(first, first + len(data) // SIZE):
                    frame = data[(r - first) * SIZE:(r - first + 1) * SIZE]
                    if frame == truth.frames(stream, r, r + 1, SIZE):
                        missing.discard(r)
                    elif frame != FLAGGED:
                        wrong.append(r)
            self.expect("switch-keeps", f"wrong rounds of {feed}", wrong[:5], [])
            self.expect("switch-keeps", f"{len(missing)} rounds of {feed} that no recording has, the first and last",
                        sorted(missing)[:1] + sorted(missing)[-1:], [])
        missing = set(span)
        for graph, _ in guests:
            first, data = self.whole(graph, "out")
            given = truth.sums(data, SIZE)
            right = truth.compute(graph, lambda feed, first, end: truth.frames(streams[feed], first, end, SIZE),
                                  first + len(given), start=truth.starts(graph, first))["out"][first:]
            self.expect("switch-keeps", f"rounds of {graph['name']}, from {first}, that are not of the sky",
                        [r for r, (a, b) in enumerate(zip(given, right), first) if a != b][:5], [])
            missing -= set(range(first, first + len(given)))
        self.expect("switch-keeps", f"{len(missing)} rounds that no guest has, the first and last",
                    sorted(missing)[:1] + sorted(missing)[-1:], [])
