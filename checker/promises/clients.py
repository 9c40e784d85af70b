"""The people and programs that use the cluster. They only record what they send and get; judge.py decides what it means."""
import contextlib, copy, fcntl, hashlib, itertools, json, os, random, select, shutil, subprocess as sp, tempfile, threading, time, traceback, types
import truth
from world import TIDELOCK, until

PATIENCE = 120  # Seconds for a command that should end, from the last fault.


def small_graph(rng, name, size, rate):
    return {"name": name, "rate": rate, "defaults": {"frame": size},
            "node": [{"name": "a", "stage": "input"}, {"name": "z", "stage": "mix", "params": {"seed": rng.getrandbits(32)}}],
            "link": [{"from": "a", "to": "z", "delay": 16, "bound": 64}], "output": [{"name": "out", "from": "z"}]}


def split_graph(rng, name, size, rate):
    """Its second part has no feed, so only checkpoints can bring its output back."""
    graph = small_graph(rng, name, size, rate)
    graph["node"][1:1] = [{"name": "n", "stage": "noise", "params": {"seed": 1}}, {"name": "y", "stage": "mix", "params": {"seed": 2}}]
    return graph | {"link": graph["link"] + [{"from": "n", "to": "y", "delay": 32, "bound": 64}], "output": graph["output"] + [{"name": "free", "from": "y"}]}


def large_graph(rng, name, size, rate, feeds, tree=0):
    """It has a cycle, a self-link, parallel links, a plugin and perhaps a tree, and every output depends on every feed."""
    def mix(name): return {"name": name, "stage": "mix", "params": {"seed": rng.getrandbits(32), "pages": 1 if name[0] == "t" else rng.choice([1, 1, 1, 3, 64, 1024])}}
    pairs = [(feed, "xy"[i % 2]) for i, feed in enumerate(feeds)] + ["ny", "xz", "xz", "yz", "yy", "zx", "ze"] + [(f"t{i}", f"t{i // 3 - 1}" if i > 2 else "y") for i in range(tree)]
    branches = [mix(f"t{i}") if 3 * i + 3 < tree else {"name": f"t{i}", "stage": "noise", "params": {"seed": i}} for i in range(tree)]
    return {"name": name, "rate": rate, "plugins": [str(truth.plugin())], "defaults": {"frame": size},
            "node": [{"name": feed, "stage": "input"} for feed in feeds] + [{"name": "n", "stage": "noise", "params": {"seed": 1}}, {"name": "e", "stage": "echo"}, *branches, *map(mix, "xyz")],
            "link": [{"from": a, "to": b, "delay": (delay := rng.randint(16, 48)), "bound": delay + rng.randint(16, 64)} for a, b in pairs],
            "output": [{"name": "out", "from": "e"}, {"name": "side", "from": "x"}]}


class Run:
    def __init__(self, lab, name, graph, of=None, first=0, **more):
        self.lab, self.id, self.name, self.graph, self.of, self.first = lab, f"{name}#{next(lab.ids)}", name, graph, of, first
        self.size, self.feeds, self.outputs = graph["defaults"]["frame"], truth.feeds(graph), truth.outputs(graph)
        self.logs = self.feeds + self.outputs
        self.seen, self.followed = dict.fromkeys(self.logs, 0), dict.fromkeys(self.logs, 0)  # Confirmed to anybody; given to its steady follower.
        self.retired = self.moody = False  # Its steady load has ended; its stage crashes at times.
        self.words, self.feed_from = [], 0  # What resumes a guest, and where its own feed begins.
        self.streams, self.quiet, self.pins, self.options = {}, set(), {}, []
        self.began, self.last, self.status, self.hex, self.retain, self.host, self.live = time.time(), None, None, None, None, None, False
        self.file = lab.world.root / f"{self.id}.toml"
        self.file.write_text(truth.toml(graph))
        lab.world.note("run", run=self.id, name=name, graph=graph, of=of and of.id, first=first, **more)

    def stream(self, feed, kind="feed"):
        stream = (truth.QUIET + "flat" * (kind != "rival")) * self.lab.packs + os.urandom(8).hex()
        self.lab.world.note("stream", run=self.id, log=feed, stream=stream, kind=kind)
        return stream

    def due(self): return int((time.time() - self.began) * self.graph["rate"]) if self.last is None else self.last
    def see(self, log, count): self.seen[log] = max(self.seen[log], count)
    def saved(self): return min(self.seen.values())
    def oldest(self, log): return max(self.first, self.seen[log] - self.retain // 2) if self.retain else self.first
    def __call__(self, verb, *words, **more): return self.lab.call(verb, *words, run=self, **more)


class Lab:
    def __init__(self, world, seed):
        self.world, self.seed, self.ids, self.threads = world, seed, itertools.count(), []
        self.clients, self.troubled = set(), 0  # Processes; and when a fault last began or ended.
        self.runs, self.kept = [], []  # Those under steady load; and all that must be whole at the end.
        self.packs, self.latency = False, None  # Whether feeds have samples that shrink; what runs ask for.
        self.ending = self.ended = self.held = self.steady = False  # No new work; no work; clients are shut out; they are not restarted.

    def thread(self, name, work, *more, steady=False):
        def guarded():
            try: work(random.Random(f"{self.seed}/{name}"), *more)
            except Exception: self.world.note("error", text=traceback.format_exc())
        self.threads.append((threading.Thread(target=guarded, daemon=True), steady))
        self.threads[-1][0].start()

    def call(self, verb, *words, run=None, at=None, host=None, supply=None, cancel=lambda: False, patience=None, on_frames=None, file=sp.DEVNULL, sent=None, **meta):
        """Runs one command. `supply()` gives the next bytes of its input, and None at the end; or `file` has the rounds below `sent`."""
        world, is_client = self.world, threading.current_thread() is not threading.main_thread()
        while self.held and is_client: time.sleep(.05)
        words = [*map(str, words), *(["--run", run.name] if run and verb not in ("submit", "import") and at != [] else [])]
        id, began, out, why, pending = next(self.ids), time.monotonic(), b"", None, b""
        world.note("call", id=id, verb=verb, words=words, run=run and run.id, **meta)
        if sent: world.note("sent", id=id, end=sent)
        errors, reached = tempfile.TemporaryFile(dir=world.root), meta.get("first", 0)
        process = sp.Popen([TIDELOCK, verb, *(world.at if at is None else at), *words], stdin=sp.PIPE if supply else file, stdout=sp.PIPE,
                           stderr=errors, bufsize=0, env=os.environ | {"TIDELOCK_HOST": host or "client"})
        if supply: os.set_blocking(process.stdin.fileno(), False), fcntl.fcntl(process.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)  # A turn of the loop may take 40 ms.
        if is_client: self.clients.add(process)
        while True:
            is_late = time.monotonic() > (max(began, self.troubled) + PATIENCE if patience is None else began + patience)
            if not why and (why := "cancelled" if cancel() or (is_client and (self.held or self.ended)) else "timeout" if is_late else None): process.kill()
            with contextlib.suppress(BrokenPipeError):
                if supply and not pending and (pending := supply(id)) is None: supply = process.stdin.close()
                if pending: pending = memoryview(pending)[process.stdin.write(pending) or 0:]
            if not select.select([process.stdout], [], [], .02)[0]: continue
            if not (piece := process.stdout.read(1 << 20)): break
            out += piece
            if verb == "read" and (sums := truth.sums(out, run.size)):
                world.note("got", id=id, first=reached, sums=truth.pack(sums))
                out, reached = out[len(sums) * run.size:], reached + len(sums)
                run.see(meta["log"], reached)
                if on_frames: on_frames(reached)
            if verb == "feed" and b"\n" in out:
                *lines, out = out.split(b"\n")
                world.note("acked", id=id, counts=(counts := [int(line.removeprefix(b"acked ")) for line in lines]))
                run.see(meta["log"], reached := counts[-1])
            if verb in ("read", "feed") and len(piece) < 60000: time.sleep(.02)
        self.clients.discard(process)
        code, _ = process.wait(), errors.seek(0)
        result = {"code": code, "why": why if code == -9 else None, "err": errors.read().decode(errors="replace")[-1500:], "reached": reached,
                  "out": len(out) if verb == "read" else json.loads(out) if code == 0 and "--json" in words else out.decode(errors="replace")}
        if verb == "status" and code == 0: result["out"]["events"] = result["out"].get("events", [])[-meta.get("events", 2):]
        world.note("exit", id=id, **result)
        return types.SimpleNamespace(**result, id=id)

    def shut_out(self):
        self.held = True
        time.sleep(1)

    def insist(self, attempt):
        """Again until it is done or refused."""
        end = time.monotonic() + PATIENCE
        while not ((result := attempt()).code in (0, 2) or result.why == "timeout" or self.ended or time.monotonic() > max(end, self.troubled + 30)):
            time.sleep(1)
        return result

    # Single requests

    def status(self, run, **more):
        if (result := run("status", "--json", **more)).code != 0: return None
        run.status, run.hex = result.out, result.out["run"]
        for log in result.out["inputs"] + result.out["outputs"]: run.see(log["name"], log.get("acked", log.get("saved")))
        return result.out

    def submit(self, run, rounds=None, retain=None, rate=None, pacing="elastic", insist=True, words=(), digits=0, **more):
        options = {"rounds": rounds, "retain": retain, "rate": rate, "pacing": pacing}
        words = [*(words or run.words), *(word for key, value in options.items() if value for word in (f"--{key}", str(value).zfill(digits * (key != "pacing"))))]
        if self.latency and rate != "max" and pacing == "elastic": words += ["--latency", self.latency]
        words += ["--retain", "all"] * (not retain and bool(run.retain))  # Left out, it would stay as it is.
        run.retain, run.options = min(filter(None, (retain, run.retain)), default=None), options
        def attempt(): return run("submit", run.file, "--name", run.name, *words, **options, **more)
        return self.insist(attempt) if insist else attempt()

    def feed(self, run, log, stream, first, due, last, extra=b"", **more):
        """Sends the rounds below due() as they come, and ends at last()."""
        sent = first
        def supply(id):
            nonlocal sent, extra
            if last() is not None and sent >= last():
                rest, extra = extra or None, b""
                return rest
            start, sent = sent, max(sent, min(due(), sent + 2000))
            if sent > start: self.world.note("sent", id=id, end=sent)
            return truth.frames(stream, start, sent, run.size)
        return run("feed", log, "--from", first, supply=supply, log=log, stream=stream, first=first, **more)

    def feed_span(self, run, log, stream, first, end, **more): return self.feed(run, log, stream, first, lambda: end, lambda: end, **more)

    def read(self, run, log, first, to=None, follow=False, **more):
        return run("read", log, "--from", first, *["--to", to] * (to is not None), *["--feed"] * (log in run.feeds), *["--follow"] * follow,
                   log=log, first=first, to=to, follow=follow, **more)

    def pin(self, run, first, to):
        name = f"p{next(self.ids)}"
        if run("pin", "--from", first, "--to", to, "--name", name, first=first, to=to, patience=20).code == 0: run.pins[name] = first, to

    # Steady load

    def load(self, run, rivals=(), roaming=()):
        run.live = True
        self.runs.append(run), self.kept.append(run)
        for log in (node["name"] for node in run.graph["node"] if node["stage"] == "input" and "source" not in node):
            for rival in range(1 + (log in rivals)):
                stream = run.stream(log, "rival" if log in rivals else "feed")
                if log not in rivals: run.streams[log] = stream
                self.thread(f"{run.id}/{log}/{rival}", self.feeder, run, log, stream, log in rivals, log in roaming, steady=True)
        for log in run.logs: self.thread(f"{run.id}/follow/{log}", self.follower, run, log, steady=True)
        self.thread(f"{run.id}/watch", self.watcher, run, steady=True)
        self.thread(f"{run.id}/browse", self.browser, run)

    def retire(self, run): run.retired, self.runs = True, [other for other in self.runs if other is not run]

    def feeder(self, rng, run, log, stream, is_rival, roams):
        """It never resends what it saw acknowledged. A rival has other bytes than the first, and starts again from the log's end when it is refused."""
        acked = run.feed_from
        while not self.ended and (run.last is None or run.seen[log] < run.last):
            burst, end, first, host = rng.choice([1, 1, 50, 300]), time.time() + rng.uniform(3, 40), run.seen[log] if is_rival else acked, run.host
            def due(): return 0 if log in run.quiet else run.last or run.due() // burst * burst
            result = self.feed(run, log, stream, first, due, lambda: run.last, host=host if roams else None, patience=1e9, role="rival" if is_rival else "honest",
                               cancel=lambda: not self.steady and (time.time() > end or (roams and run.host != host)))
            acked = max(acked, result.reached)
            if not result.why: time.sleep(rng.uniform(.1, 1))

    def follower(self, rng, run, log):
        while not self.ended and not run.retired:
            result = self.read(run, log, run.followed[log], follow=True, patience=1e9, cancel=lambda: run.retired, on_frames=lambda end: run.followed.update({log: end}))
            if "trimmed" in result.err and run.retain: run.followed[log] = run.seen[log]
            time.sleep(.5)

    def watcher(self, rng, run):
        while not self.ended and not run.retired: self.status(run, patience=1e9), time.sleep(.3)

    def browser(self, rng, run):
        """Plain reads, short follows, and feeds that must be refused or harmless."""
        while not self.ending and not run.retired:
            time.sleep(rng.uniform(.1, .8))
            log, kind = rng.choice(run.logs), rng.choice(["tail", "tail", "tail", "span", "follow", "pin", "probe"])
            first, end = rng.randint(min(run.oldest(log), run.seen[log]), run.seen[log]), run.seen[log]
            if kind == "tail": self.read(run, log, max(first, end - 1500))
            if kind == "span": self.read(run, log, first, first + rng.randint(1, 3000))
            if kind == "follow": self.read(run, log, max(first, end - 500), end + rng.randint(1, 500), follow=True, cancel=lambda: self.ending or run.retired)
            if kind == "pin" and run.pins: self.read(run, log, *rng.choice(list(run.pins.values())))
            if kind == "probe" and log in run.streams and first + 200 < end:
                match rng.choice(["same", "other", "gap", "part"]):
                    case "same": self.feed_span(run, log, run.streams[log], first, first + 5, role="resend")
                    case "other": self.feed_span(run, log, os.urandom(8).hex(), first, first + 5, role="wrong")
                    case "gap": self.feed_span(run, log, os.urandom(8).hex(), end + 10**7, end + 10**7 + 5, role="wrong")
                    case "part": self.feed_span(run, log, run.streams[log], first, first + 5, extra=b"abc", role="wrong")

    # Operators and analysts

    def short_run(self, rng, name, count, **options):
        run = Run(self, name, small_graph(rng, name, self.runs[0].size, 2000))
        run.streams["a"], run.fed = run.stream("a"), 0
        if self.submit(run, **options).code == 0: self.top_up(run, count)
        return run

    def top_up(self, run, rounds):
        def attempt():
            result = self.feed_span(run, "a", run.streams["a"], run.fed, rounds, role="honest")
            run.fed = max(run.fed, result.reached)
            return result
        self.insist(attempt)

    def operator(self, rng, prefix):
        """Short runs from submission to deletion, one after another. A deleted run's name is used again."""
        while not self.ending:
            name, rounds, retain = f"{prefix}{sum(run.name.startswith(prefix) for run in self.kept)}", rng.randint(1500, 4000), rng.choice([None, 600])
            run = self.short_run(rng, name, 100, rounds=rng.choice([None, rounds]), retain=retain)
            if retain and rng.random() < .6: self.pin(run, 700, 1000)
            if not run.options["rounds"]: run("delete", refuse="under way")
            for again in (False, True)[:rng.randint(1, 2)]:
                if again:
                    rounds += rng.randint(500, 2000)
                    self.submit(run, rng.choice([None, rounds]), rng.choice([None, retain]), rng.choice([None, 3000, "max"]), rng.choice(["elastic", "greedy", "barrier"]))
                self.top_up(run, rounds)
                self.insist(lambda: self.read(run, "out", rounds - rng.randint(1, 200), rounds, follow=True))
                if not run.options["rounds"]: self.insist(lambda: run("stop"))
                self.status(run), self.read(run, "out", rounds - 100)
            other = self.world.root / f"{prefix}.toml"
            other.write_text(truth.toml(small_graph(rng, name, run.size, 2000)))
            run("submit", other, "--name", name, refuse="another graph")
            if run.pins: run("delete", refuse="pinned")
            if rng.random() < .4 or not self.status(run): self.kept.append(run)
            else:
                self.thread(f"{run.id}/late", self.late_feeder, run, rounds), time.sleep(.3)
                for pin in run.status["pins"]: self.insist(lambda: run("unpin", pin["name"]))
                run.pins = {}
                if "pinned" in self.insist(lambda: run("delete", hex=run.hex)).err: self.kept.append(run)
            self.call("runs", "--json"), self.call("status", "--json", default=True)

    def late_feeder(self, rng, run, first):
        """It has found its run, but sends only when that has been deleted, and its name may be another's."""
        end = time.time() + rng.uniform(1, 3)
        self.feed(run, "a", run.streams["a"], first, lambda: first + 1 + 5000 * (time.time() > end), lambda: first + 5001, role="late", patience=20)

    def analyst(self, rng):
        while not self.ending:
            time.sleep(rng.uniform(.2, 1))
            run = rng.choice(self.runs * 3 + [run for run in self.kept if not run.of])
            if run.of or not run.outputs or run.retired or run.moody: continue  # Guests, recordings and failed runs have episodes of their own.
            if run.live and run.retain and len(run.pins) < 3: self.pin(run, first := run.due() + 500, first + 900)
            spans = [span for span in run.pins.values() if span[1] <= run.saved()]
            if not run.retain and run.saved() > 1500: spans = [(first := rng.choice([0, rng.randrange(run.saved() - 1400)]), min(run.saved(), first + rng.choice([700, 1400, 6000])))]
            if spans: rng.choice([self.audit, self.audit, self.replay, self.archive])(rng, run, *rng.choice(spans))

    def audit(self, rng, run, first, to, **more):
        wrong = "plugins" in run.graph and to - first >= 700 and not more and rng.random() < .5
        run("audit", "--from", first, "--to", to, *["--plugin", truth.plugin(wrong=True)] * wrong, *rng.choice([[], ["--at-once", 2]]), first=first, to=to, wrong=wrong, **more)

    def other_graph(self, run):
        graph = copy.deepcopy(run.graph)
        graph["node"][-1]["params"]["seed"] ^= 1
        return graph

    def replay(self, rng, run, first, to):
        other = first == 0 and rng.random() < .7
        new = Run(self, f"replay{next(self.ids)}", self.other_graph(run) if other else run.graph, run, first)
        result = self.insist(lambda: run("replay", "--name", new.name, "--from", first, "--to", to, *["--graph", new.file] * other, makes=new.id, first=first, to=to))
        self.call("status", "--json", default=True)
        if result.code == 0:
            self.kept.append(new)
            for log in new.outputs: self.read(new, log, first)

    def archive(self, rng, run, first, to):
        folder, to = self.world.root / f"archive{next(self.ids)}", None if not run.live and not run.retain else to
        words, meta = [folder, "--from", first, *["--to", to] * bool(to), *rng.choice([[], ["--quick"], ["--piece-mib", 1], ["--piece-mib", 1]])], {"first": first, "to": to}
        def spoil():
            path = rng.choice(sorted(folder.glob("inputs/*/*.[fp]?????")))
            data = bytearray(path.read_bytes())
            if data: data[rng.randrange(len(data))] ^= 4
            path.write_bytes(data)
        if rng.random() < .4:  # Interrupted, and damaged before it is resumed.
            run("export", *words, **meta, cancel=lambda: any(folder.glob("inputs/*/*.[fp]?????")))
            if (folder / "manifest.json").exists(): shutil.rmtree(folder)
            elif any(folder.glob("inputs/*/*.[fp]?????")): spoil()
        if (result := run("export", *words, **meta)).code == 0:
            manifest = (folder / "manifest.json").read_bytes()
            series = json.loads(manifest)["series"]
            def stored(log):
                if any(folder.glob(f"inputs/{log}/*.packed")): return sp.run([TIDELOCK, "read", "--archive", folder, "--feed", log], capture_output=True, check=True).stdout
                return b"".join(map(type(folder).read_bytes, sorted(folder.glob(f"inputs/{log}/*.frames"))))
            fed = {log: truth.pack(truth.sums(stored(log), run.size)) for log in run.feeds}
            self.world.note("archive", id=result.id, hash=hashlib.sha256(manifest).hexdigest(), series=series, fed=fed)
            run("audit", folder, at=[], archive="sound")
            start = max(series[f"outputs/{log}.frames"]["first"] for log in run.outputs)
            if rng.random() < .5:
                new = Run(self, f"import{next(self.ids)}", run.graph, run, start)
                end = min(series[f"outputs/{log}.frames"]["end"] for log in run.outputs)
                if self.insist(lambda: new("import", folder, "--name", new.name, makes=new.id, first=start, to=end)).code == 0:
                    self.kept.append(new), self.call("status", "--json", default=True)
                    self.read(new, "out", start), self.audit(rng, new, start, end, imported=True)
            changed, key, public = (folder.with_suffix(suffix) for suffix in (".toml", ".key", ".pem"))
            if first == 0: changed.write_text(truth.toml(self.other_graph(run))), run("audit", folder, "--graph", changed, at=[], archive="changed")
            key.write_bytes(sp.run([TIDELOCK, "key", "signing"], capture_output=True).stdout)
            public.write_bytes(sp.run([TIDELOCK, "key", "public", key], capture_output=True).stdout)
            run("audit", folder, "--trust", public, at=[], archive="untrusted")
            spoil(), run("audit", folder, at=[], archive="damaged")
        shutil.rmtree(folder, ignore_errors=True)

    def intruder(self, rng, run):
        root, at = self.world.root, self.world.at[:-1]
        (root / "reader").write_bytes(sp.run([TIDELOCK, "key", "read-only", root / "key"], capture_output=True).stdout)
        (root / "stranger").write_bytes(os.urandom(32))
        until(lambda: run.saved() > 100, 60)
        for key in ("reader", "stranger"):
            more = {"at": [*at, str(root / key)], "key": key, "patience": 20}
            self.read(run, "out", 0, 50, allowed=key == "reader", **more), run("status", "--json", allowed=key == "reader", **more)
            self.feed_span(run, run.feeds[0], os.urandom(8).hex(), run.seen[run.feeds[0]], run.due() + 2000, role="intruder", allowed=False, **more)
            for words in (["stop"], ["submit", run.file, "--name", "intruder"], ["drain", "m0"], ["seal", run.feeds[0], "--accept-loss"], ["recover", "--machines", 2]):
                run(*words, allowed=False, **more)


class Twins:
    """One name that two histories each feed with bytes of their own, perhaps after a common start. Every version is then read as a run by itself."""

    def __init__(self, lab, rng):
        self.lab, self.rng, self.name, self.histories = lab, rng, f"twin{next(lab.ids)}x", []
        self.graph, self.start, self.streams = small_graph(rng, self.name, 64, 2000), 0, []
        if rng.random() < .6: self.start = self.feed(stop=True)

    def feed(self, stop=False):
        run = Run(self.lab, self.name, self.graph)
        self.streams.append(stream := run.stream("a"))
        if self.lab.submit(run, insist=False, patience=10, unproven=True).code != 0: return 0
        acked = self.lab.feed_span(run, "a", stream, self.start, self.start + self.rng.randint(200, 900), patience=10, role="twin").reached
        until(lambda: (status := self.lab.status(run, patience=5)) and status["outputs"][0]["saved"] >= acked, 2)
        if stop or self.rng.random() < .5: run("stop", patience=10)
        self.histories.append({"stream": stream, "first": self.start, "acked": acked, "saved": run.seen["out"]})
        return acked

    def read_back(self):
        versions = [Run(self.lab, run["name"], self.graph) for run in self.lab.insist(lambda: self.lab.call("runs", "--json")).out if run["name"].startswith(self.name)]
        for run in versions:
            for stream in self.streams: self.lab.world.note("stream", run=run.id, log="a", stream=stream, kind="version")
            for log in run.logs: until(lambda: self.lab.read(run, log, 0, patience=20).code in (0, 2) or time.sleep(1), 30)
        self.lab.world.note("twins", histories=self.histories, start=self.start, versions=[run.id for run in versions])
        for run in versions:
            if run.name != self.name: self.lab.insist(lambda: run("stop")), until(lambda: run("delete").code == 0 or time.sleep(1), 30)
