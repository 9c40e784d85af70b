"""Judges a history by the rules that PROMISES.md names. It sees only what clients sent and got, the faults, and what lay on the disks."""
import bisect, collections, functools, itertools, json, math, re
import truth

FIELDS = {"machines": "name up pid", "nodes": "name machine pid round restarts redone ticks stalled_ticks", "links": "from to bound occupancy peak",
          "inputs": "name acked machines", "outputs": "name saved machines"}


class Event(dict):
    __getattr__, __setattr__ = dict.get, dict.__setitem__


def load(path): return [Event(json.loads(line)) for line in open(path) if line.endswith("\n")]
def logs(status): return {log["name"]: Event(log, count=log.get("acked", log.get("saved"))) for log in status["inputs"] + status["outputs"]}
def say(call): return f"`{' '.join([call.verb, *call.words])}` at {call.t}-{call.end} s gave {call.why or call.code} {(call.err or '').strip()[-200:]!r}"


class Judge:
    def __init__(self, history):
        self.seen, self.broken, self.of = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)
        self.each, self.block = functools.cache(self.each), functools.cache(self.block)
        for event in history: self.of[event["event"]].append(Event(event))
        self.runs = {run.run: Event(run, size=run.graph["defaults"]["frame"], feeds=truth.feeds(run.graph), outputs=truth.outputs(run.graph)) for run in self.of["run"]}
        self.calls = {call.id: Event(call, end=math.inf, got=[], acks=[], sent=[], why="unfinished") for call in self.of["call"]}
        for event in self.of["exit"]: self.calls[event.id].update({key: value for key, value in event.items() if key != "t"}, end=event.t)
        for event in self.of["got"]: self.calls[event.id].got.append(Event(event, sums=truth.unpack(event.sums)))
        for event in self.of["acked"]: self.calls[event.id].acks += [(event.t, count) for count in event.counts]
        for event in self.of["sent"]: self.calls[event.id].sent.append((event.t, event.end))
        healed = {event.id: event.t for event in self.of["heal"]}
        self.faults = [Event(fault, end=healed.get(fault.id, math.inf)) for fault in self.of["fault"]]
        self.intrusions = [call for call in self.calls.values() if call.key]
        self.statuses = [call for call in self.each("status") if call.code == 0 and call.run]
        self.confirm(), self.find_input(), self.find_output()
        for judge in (self.feeding, self.reading, self.watching, self.disks, self.racks, self.confining, self.ordering, self.rerunning, self.living): judge()

    def check(self, rule, ok, evidence, count=1):
        self.seen[rule] += count
        if not ok: self.broken[rule].append(evidence() if callable(evidence) else evidence)

    def each(self, verb, run=None): return [call for call in self.calls.values() if call.verb == verb and not call.key and run in (None, call.run)]

    def during(self, call, tag=None, grace=10, **span):
        """The faults, or those with that tag, that overlap a call or ended just before it."""
        return [f for f in self.faults if f.t <= span.get("end", call.end) and f.end + grace >= call.t and (not tag or f.get(tag) or f.kind == tag)]

    # What was confirmed, and when

    def confirm(self):
        told = collections.defaultdict(list)
        for call in self.each("feed"): told[call.run, call.log] += [(t, count, "`feed`") for t, count in call.acks]
        for call in self.each("read"): told[call.run, call.log] += [(got.t, got.first + len(got.sums), "`read`") for got in call.got]
        for call in self.statuses:
            for log in logs(call.out).values(): told[call.run, log.name].append((call.end, log.count, "`status`"))
        self.told = {key: list(itertools.accumulate(sorted(marks), lambda best, mark: (mark[0], *max(best[1:], mark[1:], key=lambda m: m[0])))) for key, marks in told.items()}

    def confirmed(self, run, log, t):
        """How many rounds anybody had been told of before t."""
        marks = self.told.get((run, log), [])
        return marks[at - 1][1] if (at := bisect.bisect_left(marks, (t,))) else 0

    def sent(self, run, log, t): return max([end for call in self.each("feed", run) if call.log == log for at, end in call.sent if at < t], default=0)

    # The right bytes

    def block(self, stream, size, index): return truth.sums(truth.frames(stream, index * 256, index * 256 + 256, size), size)
    def sum_of(self, stream, size, round): return self.block(stream, size, round // 256)[round % 256]

    def find_input(self):
        """Whose bytes each round of each feed has: those that were acknowledged, or else those that were read."""
        self.owners, self.right, archived = {}, {}, collections.defaultdict(list)
        for archive in self.of["archive"]:
            call = self.calls[archive.id]
            for log, sums in archive.fed.items():
                archived[call.run, log].append((call, Event(first=archive.series[f"inputs/{log}.frames"]["first"], sums=truth.unpack(sums))))
        for run in self.runs.values():
            for log in run.own or [] if run.of else run.feeds:
                owner, streams = {}, [event.stream for event in self.of["stream"] if (event.run, event.log) == (run.run, log)]
                for call in (call for call in self.each("feed", run.run) if call.log == log and call.acks):
                    rounds = range(call.first, min(call.acks[-1][1], call.sent[-1][1] if call.sent else 0))
                    taken = [r for r in rounds if owner.setdefault(r, call.stream) != call.stream]
                    self.check("one-writer", not taken, lambda: f"{say(call)}: round {taken[0]} was acknowledged to it and to another sender", len(rounds))
                reads = [(call, got) for call in self.each("read", run.run) if call.log == log for got in call.got]
                for call, got in reads + archived[run.run, log]:
                    for r, given in enumerate(got.sums, got.first):
                        if r not in owner: owner[r] = next((s for s in [owner.get(r - 1), *streams] if s and self.sum_of(s, run.size, r) == given), None)
                if len(streams) == 1:
                    sent = [call.sent[-1][1] for call in self.each("feed", run.run) if call.stream == streams[0] and call.sent]
                    owner = dict.fromkeys(range(max(sent, default=self.confirmed(run.run, log, math.inf) + 5000)), streams[0]) | {r: s for r, s in owner.items() if s}
                self.owners[run.run, log] = owners = [owner.get(r) for r in range(max(owner, default=-1) + 1)]
                self.right[run.run, log] = [s and self.sum_of(s, run.size, r) for r, s in enumerate(owners)]
                for call, got in reads: self.compare("input-bytes", call, got)
                for call, got in archived[run.run, log]: self.compare("archive-whole", Event(call, log=log), got)
                self.sources(run, log, owners)

    def find_output(self):
        for run in (run for run in self.runs.values() if run.outputs):
            source = self.runs[run.of or run.run]
            for call in (call for call in self.each("read", run.run) if run.guest and call.log in run.feeds and call.log not in (run.own or [])):
                self.right[run.run, call.log] = self.right[source.run, call.log]
                for got in call.got: self.compare("guest-bytes", call, got)
            known = {log: list(itertools.takewhile(bool, self.owners[run.run if log in (run.own or []) else source.run, log])) for log in run.feeds}
            reach = truth.reach(run.graph, {log: len(owners) for log, owners in known.items()})
            reads = [(call, got) for call in self.each("read", run.run) if call.log in run.outputs for got in call.got]
            if not (rounds := min(max(reach.values()), max([self.confirmed(run.run, log, math.inf) for log in run.outputs]))): continue
            start = truth.starts(run.graph, run.first) if run.guest and run.first else {}
            def fed(log, first, end): return b"".join(truth.frames(s, r, r + 1, run.size) for r, s in enumerate(known[log][first:end], first))
            for log, sums in truth.compute(run.graph, fed, rounds, start=start).items(): self.right[run.run, log] = sums[:reach[log]]
            rule = "output-bytes" if not run.of else "guest-bytes" if run.guest else "import-bytes" if run.name.startswith("import") else "replay-bytes"
            for call, got in reads:
                self.compare(rule, call, Event(got, sums=got.sums[:max(0, reach[call.log] - got.first)]))
                if self.of["end"]:
                    self.check("output-has-input", got.first + len(got.sums) <= reach[call.log], lambda: f"{say(call)}: input was seen for only {reach[call.log]} of its rounds")

    def compare(self, rule, call, got):
        right = self.right[call.run, call.log]
        wrong = right[got.first:got.first + len(got.sums)] != got.sums and next(r for r, given in enumerate(got.sums, got.first) if right[r:r + 1] != [given]) + 1
        elsewhere = wrong and got.sums[wrong - 1 - got.first] in right and right.index(got.sums[wrong - 1 - got.first]) + 1
        self.check("in-order", not elsewhere, lambda: f"{say(call)}: round {elsewhere - 1} came in the place of round {wrong - 1}", len(got.sums))
        self.check(rule, not wrong, lambda: f"{say(call)}: round {wrong - 1} of {call.log} is wrong", len(got.sums))

    def sources(self, run, log, owners):
        starts = {event.stream: event for event in self.of["stream"] if (event.run, event.log, event.kind) == (run.run, log, "fresh")}
        turns = [(r, starts[s]) for r, s in enumerate(owners) if s in starts and (r == 0 or owners[r - 1] != s)]
        for (_, earlier), (r, start) in zip([(0, Event(unix=0)), *turns], turns):
            self.check("source-order", start.first == r and start.unix > earlier.unix, f"feed {log} turns in round {r} from {earlier} to {start}")
        for event in (event for event in self.of["standby"] if (event.run, event.log) == (run.run, log)):
            lost = owners[event.first:event.to].count(truth.FLAGS)
            self.check("standby", not lost, f"{lost} of rounds {event.first} to {event.to} were flagged at {event.t} s, although there was a warm standby")

    # The rules

    def could_not_start(self, call):
        """A new client needs etcd and an agent."""
        return call.code == 1 and not call.got and not call.acks and self.during(call, end=call.t + 20)

    def feeding(self):
        for call in self.each("feed"):
            counts, sent = [count for _, count in call.acks], call.sent[-1][1] if call.sent else call.first
            self.check("acks", counts == sorted(set(counts)) and max(counts, default=0) <= sent and (call.code != 0 or call.reached >= sent), lambda: f"{say(call)}: sent {sent}, acked {counts[-3:]}")
            excused = call.why or self.could_not_start(call) or (call.code == 1 and self.during(call, "etcd") and "cluster has ended" in call.err) or self.during(call, "give up disks")
            trimmed = "trimmed" in (call.err or "") and any(submit.retain for submit in self.each("submit", call.run))
            if call.role == "wrong" and not excused: self.check("refusal", call.code == 2, lambda: say(call))
            if call.role == "resend" and not excused and not trimmed: self.check("resend", call.code == 0, lambda: say(call))
            if call.role in ("honest", "rival"):
                outrun = call.role == "rival" and call.code == 2 and "other bytes" in call.err
                self.check("feed-goes-on", call.code == 0 or excused or outrun or trimmed, lambda: say(call))
            for delete in (delete for delete in self.each("delete", call.run) if call.role == "late" and delete.code == 0 and call.acks):
                self.check("right-run", call.acks[-1][1] <= max([end for t, end in call.sent if t <= delete.end + 1], default=0), lambda: f"{say(call)}: acked {counts[-1]}, after {say(delete)}")
            for window in self.of["window"]:
                before = max([end for t, end in call.sent if t <= window.began], default=call.first)
                late = [count for t, count in call.acks if t < window.t and count > max(before, self.confirmed(call.run, call.log, window.began))]
                if call.t < window.t and call.end > window.began: self.check(window.what, not late, lambda: f"{say(call)}: acked {late[-1]} between {window.began} and {window.t} s")

    def rests(self, run):
        """From when a `stop` began, and from when it had succeeded, until a `submit` began, and until it had succeeded."""
        for stop in self.each("stop", run):
            later = [submit for submit in self.each("submit", run) if submit.t > stop.t and not submit.refuse]
            yield stop.t, stop.end if stop.code == 0 else math.inf, min([s.t for s in later], default=math.inf), min([s.end for s in later if s.code == 0], default=math.inf)

    def reading(self):
        finals, ends = {event.id for event in self.of["final"]}, collections.defaultdict(dict)
        made = {call.makes: call for call in self.calls.values() if call.makes and call.code == 0}
        for call in self.each("read"):
            run, reached = self.runs[call.run], call.first + sum(len(got.sums) for got in call.got)
            is_feed, to, given_up = call.log in run.feeds, math.inf if call.to is None else call.to, self.during(call, "give up disks")
            owed = min(to, self.confirmed(call.run, call.log, call.t))
            def short(): return f"{say(call)}: it ended at round {reached}, but {owed} were confirmed"
            if call.code == 0: self.check("in-order", not call.out and reached <= max(to, call.first), lambda: f"{say(call)}: it ended at round {reached} and {call.out} bytes")
            if call.code == 0 and not call.follow and not given_up:
                self.check("input-whole" if is_feed else "output-whole", reached >= owed, short)
                if call.run in made: self.check("replay-whole", reached >= min(to, made[call.run].to), lambda: f"{say(call)}: it ended at round {reached}, after {say(made[call.run])}")
            if call.code == 0 and call.follow and not given_up:
                rests = [rest for rest in self.rests(call.run) if rest[0] < call.end and rest[3] > call.t]
                is_done = any(s.rounds and s.t < call.end and reached >= s.rounds for s in self.each("submit", call.run))
                owed = min([to] + [self.confirmed(call.run, call.log, max(call.t, rest[0]) if is_feed else max(call.t, rest[2])) for rest in rests])
                self.check("follow-failed" if run.crashes and not is_feed else "follow-whole", reached >= owed or is_done, short)
            if call.code == 0 and not is_feed and call.to is None and reached > call.first and not given_up:
                for rest in self.rests(call.run):
                    if rest[1] < call.t and call.end < rest[2]: ends[call.run, call.log, rest[0]].setdefault(reached, call)
            trimmed = "trimmed" in (call.err or "") and any(submit.retain for submit in self.each("submit", call.run))
            if call.follow:
                failed = run.crashes and not is_feed and call.code == 1 and "crashed" in call.err  # It may say so, rather than wait.
                replaced = self.during(call, "partial") and call.code == 1
                self.check("follow-goes-on", call.code == 0 or call.why or self.could_not_start(call) or trimmed or replaced or failed, lambda: say(call))
            pinned = any(pin.code == 0 and pin.end < call.t and pin.first <= call.first and to <= pin.to for pin in self.each("pin", call.run))
            pinned = pinned and not self.each("unpin", call.run)
            if pinned and (call.code == 0 or trimmed): self.check("pin-keeps", not trimmed, lambda: say(call))
            if call.id in finals: self.check("all-there", call.code == 0 and reached >= owed, short)
            if call.erased: self.check("recomputes", call.code == 0 and reached == to, lambda: say(call))
            if call.stopped: self.check("stopped-folder", reached >= owed or (call.code == 1 and self.during(call, "erase output", 60)), short)
        for calls in ends.values(): self.check("ended-stays", len(calls) == 1, lambda: "; ".join(f"{say(call)}: {end} rounds" for end, call in calls.items()))

    def watching(self):
        for call in self.statuses:
            status, run = Event(call.out), self.runs[call.run]
            if status.needs_recovery: continue
            missing = {f"{part}.{field}" for part, fields in FIELDS.items() for entry in status[part] for field in fields.split() if field not in entry}
            self.check("status-fields", not missing and status.state in ("starting", "running", "done", "failed"), f"status lacks {sorted(missing)}")
            if status.state == "failed" and run.guest and "fallen out of the retention" in status.failure:
                fed = min(self.sent(run.of, log, call.end) for log in run.feeds)
                retain = min(submit.retain or math.inf for submit in self.each("submit", run.of))
                self.check("falls-out-only-behind", (status.checkpoint or 0) + retain <= fed, lambda: f"{say(call)}: its checkpoint is {status.checkpoint}, of {fed} fed, retaining {retain}")
                had = max(each.out["checkpoint"] or 0 for each in self.statuses if each.run == call.run)  # Once it is lost, status has none.
                self.check("guest-stays", had + retain <= fed, lambda: f"{say(call)}: it had a checkpoint at {had}, of {fed} fed, retaining {retain}: {status.failure}")
            else: self.check("not-failed", status.state != "failed" or (run.crashes and "crash" in status.failure), lambda: f"{say(call)}: {status.failure}")
            if run.guest and status.state == "running": self.check("guest-stays", True, "")
            if run.guest and status.feeds_of: self.check("guest-span", all(log["first"] == run.first for log in status.outputs), lambda: f"{say(call)}: {status.outputs}, of a guest from {run.first}")
            self.check("right-run", status.name == run.name, lambda: f"{say(call)}: it describes {status.name}")
            for link, spec in zip(status.links, run.graph.get("link", [])):
                self.check("bound", max(link["occupancy"], link["peak"]) <= link["bound"] == spec["bound"], lambda: f"{say(call)}: {link}")
            submits = [s for s in self.each("submit", call.run) if s.t < call.end and not s.refuse]
            pacers = self.each("submit", run.of) if run.guest else submits  # A guest's rounds are due when its host's are.
            if pacers and all(s.rate != "max" and not s.unproven for s in pacers) and not self.of["begin"][0].skew:
                due = max(run.first, max(s.rate or run.graph["rate"] for s in pacers) * (call.end - pacers[0].t) + 1)
                later = {link["to"] for link in run.graph.get("link", []) if any("--latency" in s.words for s in submits)}  # They run ahead, as far as their links let them.
                self.check("schedule", all(node["round"] <= due for node in status.nodes if node["name"] not in later), lambda: f"{say(call)}: round {status.round}, with {due:.0f} due")
            if status.state == "done":
                rounds = {node["name"]: node["round"] for node in status.nodes}
                self.check("node-rounds", status.problems or all(rounds[log["node"]] >= log["saved"] - 500 for log in status.outputs), lambda: f"{say(call)}: {rounds}, with {status.outputs[0]['saved']} saved")
            if status.state == "done" and not status.stopped and submits and not self.during(call, "partial") and submits[-1].code == 0 and submits[-1].end < call.t:
                self.check("done-is-done", all(log["saved"] >= (submits[-1].rounds or math.inf) for log in status.outputs), lambda: f"{say(call)}: {status.outputs}")
        for run in self.runs.values():
            calls = [call for call in self.statuses if call.run == run.run and not call.out["needs_recovery"] and call.out["nodes"]]
            best, may_trim, previous = {}, collections.Counter(), None
            for call in sorted(calls, key=lambda call: call.end):
                status, partial = Event(call.out), self.during(call, "partial")
                from_folder = self.of["begin"][0].profile == "folder" and (self.during(call, "etcd") or any(stop.t < call.end for stop in self.each("stop")))
                counts = [("status-forward", log.name, log.count) for log in logs(status).values()] + [("counters", f"restarts of {n['name']}", n["restarts"]) for n in status.nodes]
                for rule, name, count in counts + [("counters", f"peak of link {i}", link["peak"]) for i, link in enumerate(status.links)]:
                    most, at = best.get(name, (0, 0))
                    if at < call.t and not partial: self.check("stopped-folder" if from_folder else rule, count >= most, lambda: f"{say(call)}: {name} is {count}, but was {most} at {at} s; problems: {status.problems}")
                    if count > most or (at < call.t and rule == "counters" and not from_folder): best[name] = count, call.end
                submits = [s for s in self.each("submit", run.run) if s.t < call.end and not s.refuse]
                settled = [i for i, s in enumerate(submits) if s.code == 0 and previous and s.end < previous.t]
                retains = [s.retain for s in submits[max(settled, default=0):] if s.retain]
                for log in logs(status).values():
                    if retains: may_trim[log.name] = max(may_trim[log.name], self.confirmed(run.run, log.name, call.end + .001) - min(retains))
                    if not run.of: self.check("retains", log.first <= max(0, may_trim[log.name]), lambda: f"{say(call)}: {log.name} starts at {log.first} of {log.count}, retaining {retains}")
                if previous and previous.end < call.t and previous.out["rewinds"] == status.rewinds and not previous.out["problems"] and not status.problems and status.state == "running" and not from_folder:
                    early, late = ({node["name"]: node["round"] for node in each["nodes"]} for each in (previous.out, status))
                    for link in (link for link in run.graph.get("link", []) if late[link["to"]] > rewound[link["to"]]):  # Else it is a mark from before a rewind.
                        self.check("neighbours-wait", early[link["from"]] + link["delay"] - late[link["to"]] <= link["bound"], lambda: f"{say(call)}: {link}: {early} and then {late}")
                if not previous or previous.out["rewinds"] != status.rewinds: rewound = {node["name"]: node["round"] for node in status.nodes}
                previous = call

    def spare(self, census, run, log, rounds):
        """For each round, how many disks could be lost at most."""
        right, whole, shards = self.right.get((run.run, log), []), collections.defaultdict(set), collections.defaultdict(lambda: collections.defaultdict(set))
        for file in map(Event, census.files):
            if file.log != (run.feeds + run.outputs).index(log) or file.machine == census.without: continue
            for r, given in enumerate(truth.unpack(file.sums or ""), file.first):
                if r in rounds and (r >= len(right) or right[r] in (given, None)): whole[r].add(file.machine)
            for r in set(range(file.first, file.first + (file.count or 0))) - {file.first + hole for hole in file.holes or []}:
                shards[r][file.epoch, file.k].add(file.shard)
        return {r: len(whole[r]) + sum(max(0, len(held) - k + 1) for (_, k), held in shards[r].items()) - 1 for r in rounds}

    def disks(self):
        machines = self.of["begin"][0].machines
        for census in (census for census in self.of["census"] if census.why != "racks"):
            run, span = self.runs[census.run], Event(t=census.began, end=census.t)
            harm = [f for f in self.faults if f.t < census.began and (f.silent or f.kind in ("old disk", "empty disk", "drain", "shifts"))]
            later = next((logs(call.out) for call in self.statuses if call.run == run.run and call.t > census.t and call.out["nodes"]), None)
            for log in run.outputs + (run.own or []) if run.of else run.feeds + run.outputs:
                trims = any(submit.retain for submit in self.each("submit", run.run))
                if trims and not later: continue
                first, end = later[log].first if trims else run.first, self.confirmed(run.run, log, census.began)
                if census.why == "clean":
                    end, need, rule = logs(census.status[0])[log].count - 200 * (census.status[0]["state"] == "running"), min(2, machines - 1), "copies"
                    recent = [f for f in harm if f.silent and f.t > census.began - 60]
                    if recent and recent[-1].kind == "delete logs" and recent[-1].t > census.began - 8: rule = "clean-is-true"
                    elif recent: need -= 1 + any(f.kind == "erase output" for f in recent)
                elif census.why == "drained": need, rule = 1 - any(f.silent and census.without not in f.machines for f in harm), "drained"
                else:
                    first = max([first] + [self.confirmed(run.run, log, f.t + 1) + 5000 for f in harm if f.t < census.began - .5 and f.kind not in ("drain", "shifts")])
                    need, rule = 1, "input-synced" if log in run.feeds else "synced-twice"
                spare = self.spare(census, run, log, range(first, end))
                lacking = [r for r, count in spare.items() if count < need]
                self.check(rule, not lacking, lambda: f"at {census.began} s ({census.why}), {len(lacking)} rounds of {log} in run {run.name}, from {lacking[0]} to {lacking[-1]} of {end}, "
                                                      f"could spare {min(spare.values())} disks and not {need}", len(spare))
        for call in (call for call in self.each("delete") if call.code == 0 and call.hex):
            for event in (event for event in self.of["folders"] if event.t > call.end + 20 and self.of["end"] and all(wait.ok for wait in self.of["wait"])):
                left = [machine for machine, runs in event.logs.items() if call.hex in runs]
                self.check("frees-room", not left, lambda: f"{say(call)}: at {event.t} s {left} still had its logs")

    def layout(self, t, end):
        """The racks, unless they were being changed."""
        if not self.during(Event(t=t, end=end), "move racks", 0): return next((event for event in reversed(self.of["racks"]) if event.t <= t), None)

    def racks(self):
        for census in (census for census in self.of["census"] if census.why in ("racks", "blackout")):
            if not (layout := self.layout(census.began, census.t)): continue
            run, trims = self.runs[census.run], any(submit.retain for submit in self.each("submit", census.run))
            later = next((logs(call.out) for call in self.statuses if call.run == run.run and call.t > census.t and call.out["nodes"]), None)
            harm = [f.t for f in self.faults if f.t < census.began - .5 and (f.silent or f.kind in ("old disk", "empty disk"))] + [layout.t] * (not layout.from_start)
            for log in (run.outputs + (run.own or []) if run.of else run.feeds + run.outputs) * bool(later or not trims):
                first, end, rule = later[log].first if trims else run.first, self.confirmed(run.run, log, census.began), "rack-spare"
                if census.why == "blackout": first, rule = max([first] + [self.confirmed(run.run, log, t + 1) + 1000 for t in harm]), "rack-synced"
                for rack in layout.racks:
                    spare = self.spare(Event(files=[file for file in census.files if file["machine"] not in rack]), run, log, range(first, end))
                    lost = [r for r, count in spare.items() if count < 0]
                    self.check(rule, not lost, lambda: f"at {census.began} s, {len(lost)} rounds of {log} in run {run.name}, from {lost[0]} to {lost[-1]} of {end}, would have gone with {rack}", len(spare))
        for call in self.statuses:
            status = Event(call.out)
            if not (layout := self.layout(call.t, call.end)) or status.problems or status.state != "running": continue
            for log in (log for log in logs(status).values() if log.open):
                is_of_plugin = any(node["name"] == log.node and node["stage"] == "echo" for node in self.runs[call.run].graph["node"])  # It is kept as a feed is.
                most = 2 if ("acked" in log or is_of_plugin) and self.of["begin"][0].machines >= 5 else 1
                if not any(machine["drained"] or machine["straggler"] for machine in status.machines) and not self.during(call):
                    self.check("rack-spread", all(len(set(rack) & set(log.machines)) <= most for rack in layout.racks), lambda: f"{say(call)}: {log.name} is on {log.machines}, among {layout.racks}")
                if log.standby and not self.during(call):
                    self.check("standby-apart", not any({log.standby, log.machines[0]} <= set(rack) for rack in layout.racks), lambda: f"{say(call)}: {log}, among {layout.racks}")

    def confining(self):
        for event in self.of["struck"]:
            others = [m for m in event.after["machines"] if m["name"] not in event.victims]
            if any(not m["up"] or m["straggler"] for m in others): continue  # A busy host has struck too.
            back = [f"{old['name']} on {old['machine']}" for old, new in zip(event.before["nodes"], event.after["nodes"])
                    if old["machine"] not in event.victims and (old["pid"], old["redone"]) != (new["pid"], new["redone"])]
            said = [each["text"] for each in event.after["events"] if each["unix_ms"] > event.before["unix_ms"]]
            self.check("stays-put" if len(event.victims) < 2 else "stays-put-twice", not back, lambda: f"by {event.t} s, {back} had gone back for {event.victims} ({event.kind}): {said}")

    def ordering(self):
        for call in self.each("submit") + self.each("delete") + self.each("stop"):
            if call.why == "cancelled": continue
            if call.refuse and (call.code in (0, 2) or not self.during(call)): self.check("name-kept" if call.verb == "submit" else "delete-refuses", call.code == 2, lambda: say(call))
            elif call.verb == "submit" and not call.refuse and not call.unproven and (call.code in (0, 2) or not self.during(call)): self.check("resumes", call.code == 0 or (self.runs[call.run].crashes and "crashed" in call.err), lambda: say(call))
        for call in (call for call in self.each("recover") if call.code == 0 or not self.during(call, "faults beside a command", 0)):
            self.check("recover-idle" if call.idle else "recovers", call.code == 0 and (not call.idle or "nothing was changed" in call.out), lambda: say(call))
        for call in (call for call in self.each("runs") if call.code == 0 and not self.during(call, "partial", grace=0)):
            listed, latest = {run["name"]: run for run in call.out}, {run.name: run for run in self.runs.values() if run.t < call.end}
            for run in (run for run in latest.values() if not run.of):
                orders = sorted((c for verb in ("submit", "stop", "delete") for c in self.each(verb, run.run) if c.t < call.end and not c.refuse and c.code != 2), key=lambda c: c.t)
                if not orders or orders[-1].code != 0 or orders[-1].end > call.t: continue
                self.check("listed", (run.name in listed) == (orders[-1].verb != "delete"), lambda: f"{say(call)}: {sorted(listed)}, after {say(orders[-1])}")
                if run.name in listed and not orders[-1].rounds:
                    is_over = not listed[run.name]["logging"] if run.crashes and listed[run.name]["state"] == "failed" else listed[run.name]["state"] == "done"
                    self.check("orders-stand", is_over == (orders[-1].verb == "stop"), lambda: f"{say(call)}: {listed[run.name]}, after {say(orders[-1])}")
        for call in (call for call in self.each("status") if call.default and call.code == 0 and call.out["name"]):
            self.check("right-run", not re.match("replay|import|audit", call.out["name"]), lambda: f"{say(call)}: it describes {call.out['name']}")
        for call in (call for call in self.each("pin") if call.needs_graph): self.check("recovers", call.code == 0, lambda: say(call))
        for call in self.each("unpin"):
            if all(other.t >= call.t for other in self.each("unpin", call.run)): self.check("says-so", call.code != 2, lambda: say(call))
        for call in self.intrusions:
            if not call.allowed: self.check("keys", call.code != 0 and not call.acks and not call.got, lambda: say(call))
            elif not self.during(call): self.check("keys", call.code == 0, lambda: say(call))
        for twins in self.of["twins"]:
            common = [twins.histories[0]["stream"]] * twins.start if twins.start else []
            found = {run: (self.owners[run, "a"][:self.confirmed(run, "a", math.inf)], self.confirmed(run, "out", math.inf)) for run in twins.versions}
            def summary(): return {run: ([(stream, len(list(rounds))) for stream, rounds in itertools.groupby(owners)], saved) for run, (owners, saved) in found.items()}
            for history in (Event(history) for history in twins.histories if history["acked"] > history["first"]):
                fed = common[:history.first] + [history.stream] * (history.acked - history.first)
                self.check("both-kept", any(owners[:len(fed)] == fed and saved >= history.saved for owners, saved in found.values()), lambda: f"at {twins.t} s no version has {history}: {summary()}")
            self.check("both-kept", all(len(set(owners[twins.start:])) <= 1 for owners, _ in found.values()), lambda: f"at {twins.t} s histories are mixed: {summary()}")

    def rerunning(self):
        for call in (call for call in self.each("audit") if call.why != "cancelled" and call.code is not None):
            verdict, calm = call.out.split("\n")[0], call.final or not self.during(call)
            def evidence(): return f"{say(call)}: {verdict}"
            if call.orphan: self.check("guest-outlives", call.code == 1 and verdict.startswith("could not tell"), evidence)
            elif call.archive == "sound": self.check("archive-identical", call.code == 0 and verdict == "identical", evidence)
            elif call.archive: self.check("archive-catches", (call.code, verdict[:9]) == ((1, "different") if call.archive == "changed" else (2, "")), evidence)
            elif call.wrong:
                named = re.search(r"node (\w+) is the first to differ, in round (\d+)", verdict)
                self.check("audit-catches", call.code != 0 and verdict != "identical" and (not named or (named[1], int(named[2]) % 700) == ("e", 350))
                           and (verdict.startswith("different") or not calm), evidence)
            else: self.check("audit-identical", (call.code, verdict) == (0, "identical") or (call.code != 0 and not verdict.startswith("different") and not calm), evidence)
            strides = [status.out["checkpoint_every"] for status in self.statuses if status.run == call.run and status.out["checkpoint_every"]]
            if calm and strides and not call.archive and not call.orphan: self.check("rerun-pace", call.end - call.t <= 20 * ((call.to - call.first) / strides[0] + 2) + 10, evidence)
        for call in self.each("replay") + self.each("import") + self.each("export"):
            rule = {"replay": "replay-whole", "import": "import-bytes", "export": "archive-whole"}[call.verb]
            if not call.why: self.check(rule, call.code == 0 or (self.during(call) and "differ" not in call.err), lambda: say(call))
        for archive in self.of["archive"]:
            call = self.calls[archive.id]
            spans = [archive.series[f"outputs/{log}.frames"] for log in self.runs[call.run].outputs]
            owed = call.to or min(self.confirmed(call.run, log, call.t) for log in self.runs[call.run].outputs)
            self.check("archive-whole", call.out.strip() == archive.hash and all(span["first"] <= call.first and span["end"] >= owed for span in spans), lambda: f"{say(call)}: {spans}, of {owed}")

    def living(self):
        for wait in self.of["wait"]:
            if not wait.excused: self.check(wait.what, wait.ok, lambda: f"not within {wait.took} s, by {wait.t} s: {wait.fault or ''} {json.dumps(wait.runs)[:900]}")
        for event in self.of["expect"]: self.check(event.rule, event.got == event.right, f"at {event.t} s, {event.what}: {event.got}, and not {event.right}")
        for call in (call for call in self.calls.values() if call.code is not None):
            self.check("no-crash", call.why or call.code in (0, 1, 2), lambda: say(call))
            hung = call.why == "timeout" and not call.key and not [f for f in self.during(call, grace=0) if f.end > call.end - 60 and not f.silent and f.kind not in ("drain", "lose etcd", "shifts", "faults beside a command")]
            self.check("ends", not (hung and call.end - call.t > 60), lambda: say(call))
        for death in self.of["died"]: self.check("no-crash", death.name[0] == "e" or "in use by another run" in death.said, f"{death.name} ended by itself with {death.code} at {death.t} s: {death.said!r}")
