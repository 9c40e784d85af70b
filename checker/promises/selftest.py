"""Doctors a real history in one way at a time, and sees that the judge catches each. It also holds truth.cpp against checker/oracle.c."""
import concurrent.futures, copy, random, runpy, tempfile, types
import judge, truth
from clients import large_graph


def find(history, event, test=lambda each, call: True):
    """The middle one of the events that pass the test, and its call."""
    calls = {each.id: each for each in history if each.event == "call"}
    found = [(each, calls.get(each.id)) for each in history if each.event == event and test(each, calls.get(each.id))]
    return found[len(found) // 2]


def ended(history, verb, test=lambda exit, call: True, code=0): return find(history, "exit", lambda e, c: (c.verb, e.code) == (verb, code) and not c.key and test(e, c))[0]
def status(history): return ended(history, "status", lambda e, c: c.run == "main#0" and not e.out["problems"] and e.out["round"] > 1000).out


def change_frames(history, log, change):
    got, _ = find(history, "got", lambda e, c: (c.run, c.log) == ("main#0", log) and len(e.sums) > 100)
    got.sums = truth.pack(change(truth.unpack(got.sums)))


def shorten(history, test):
    exit = ended(history, "read", lambda e, c: e.reached > c.first and c.run == "main#0" and test(e, c))
    got = [each for each in history if each.event == "got" and each.id == exit.id][-1]
    got.sums = truth.pack(truth.unpack(got.sums)[:-1])


def lose_acked_round(history):
    finals = {each.id for each in history if each.event == "final"}
    shorten(history, lambda e, c: c.log == "a" and e.id in finals)


def false_exit_0(history):
    exit = ended(history, "read", lambda e, c: c.follow and c.log == "out" and c.run == "main#0" and (c.to or 0) > c.first)
    history[:] = [each for each in history if not (each.event == "got" and each.id == exit.id)]


def ack_a_rival(history):
    _, call = find(history, "exit", lambda e, c: c.role == "rival" and e.code == 2 and e.reached == c.first and any(s.event == "sent" and s.id == e.id for s in history))
    history.append(judge.Event(event="acked", t=call.t, id=call.id, counts=[call.first + 300]))


def one_copy(history):
    census, _ = find(history, "census", lambda e, c: e.why == "clean" and e.run == "main#0")
    census.files = [file for file in census.files if file["machine"] == census.files[0]["machine"]]


def forget_a_run(history):
    listing = [each for each in history if each.event == "exit" and isinstance(each.out, list)][-1]
    listing.out = [run for run in listing.out if run["name"] != "main"]


DOCTORS = {
    "a flipped bit in an output": ("output-bytes", lambda h: change_frames(h, "out", lambda sums: [sums[0] ^ 1, *sums[1:]])),
    "a flipped bit in a feed": ("input-bytes", lambda h: change_frames(h, "a", lambda sums: [sums[0] ^ 1, *sums[1:]])),
    "a gap": ("in-order", lambda h: change_frames(h, "out", lambda sums: sums[:3] + sums[4:])),
    "two frames swapped": ("in-order", lambda h: change_frames(h, "side", lambda sums: [sums[1], sums[0], *sums[2:]])),
    "an acknowledged round gone at the end": ("all-there", lose_acked_round),
    "a read that exits 0 one round short": ("output-whole", lambda h: shorten(h, lambda e, c: c.log == "out" and not c.follow and c.first == 0 and not c.to)),
    "a follower that exits 0 early": ("follow-whole", false_exit_0),
    "two senders acknowledged for one round": ("one-writer", ack_a_rival),
    "other bytes that are not refused": ("refusal", lambda h: ended(h, "feed", lambda e, c: c.role == "wrong", 2).update(code=0)),
    "an honest feeder that is refused": ("feed-goes-on", lambda h: ended(h, "feed", lambda e, c: c.role == "honest").update(code=2, err="a gap")),
    "a clean status with one copy": ("copies", one_copy),
    "a peak above the bound": ("bound", lambda h: status(h)["links"][0].update(peak=1000)),
    "a count that goes back": ("status-forward", lambda h: status(h)["outputs"][0].update(saved=1)),
    "a trim that nobody asked for": ("retains", lambda h: status(h)["inputs"][0].update(first=1)),
    "an audit of other code that says identical": ("audit-catches", lambda h: find(h, "exit", lambda e, c: c.final and e.code == 0)[1].update(wrong=True)),
    "a run that is not listed": ("listed", forget_a_run),
    "a client that crashes": ("no-crash", lambda h: ended(h, "status").update(code=-11)),
    "a read-only key that stops a run": ("keys", lambda h: find(h, "exit", lambda e, c: c.key and c.verb == "stop")[0].update(code=0)),
}


def guest_status(history): return ended(history, "status", lambda e, c: (c.run or "").startswith("late") and (e.out["checkpoint"] or 0) > 0).out
def add(history, event, **fields): history.append(judge.Event(event=event, **{"t": history[-1].t} | fields))


def change_a_guests_frame(history):
    got, _ = find(history, "got", lambda e, c: c.run.startswith("late") and c.log == "out")
    got.sums = truth.pack([each ^ 1 for each in truth.unpack(got.sums)])


def fall_out(history): guest_status(history).update(state="failed", failure="it has fallen out of the retention", checkpoint=None)


def one_racks_files(history, why):
    census, rack = [each for each in history if each.event == "census" and each.why == "racks" and each.run == "main#0"][0], find(history, "racks")[0].racks[0]
    census.update(why=why, files=[file for file in census.files if file["machine"] in rack])


def crowd_a_rack(history, change):
    rack = max(find(history, "racks")[0].racks, key=len)
    history[:] = [each for each in history if each.event != "fault"]
    for each in history:
        if each.event == "exit" and isinstance(each.out, dict) and each.out["outputs"]: change(each.out, rack)


def ack_in_a_window(history, what):
    acked, _ = find(history, "acked", lambda e, c: c.role == "honest")
    add(history, "window", what=what, began=acked.t - 3, t=acked.t + 3)


def take_a_sound_node_back(history, victims=()):
    before, after = (copy.deepcopy(status(history)) for _ in range(2))
    after["nodes"][0]["redone"] += 100
    add(history, "struck", kind="node", victims=victims, before=before, after=after | {"machines": []})


def end_a_failed_runs_follower(history):
    find(history, "run", lambda e, c: e.run == "main#0")[0].crashes = True
    false_exit_0(history)


DOCTORS |= {
    "a failed run's follower that exits 0 early": ("follow-failed", end_a_failed_runs_follower),
    "a sound node that goes back": ("stays-put", take_a_sound_node_back),
    "a sound node that goes back for two machines": ("stays-put-twice", lambda h: take_a_sound_node_back(h, ["x", "y"])),
    "an audit with no input that says identical": ("guest-outlives", lambda h: find(h, "exit", lambda e, c: c.final and e.code == 0)[1].update(orphan=True)),
}
WAITS = "warm-is-true last-copy guest-apart guest-whole guest-falls-out failed-logs failed-resumes racks-mend rack-outlasts coded-goes-on round-the-head"
VALUES = "runs-apart import-whole copy-apart confined guest-pins failed-says failed-keeps"
OF_RACKS_AND_GUESTS = {
    "a flipped bit in a guest's output": ("guest-bytes", change_a_guests_frame),
    "a guest that begins elsewhere": ("guest-span", lambda h: guest_status(h)["outputs"][0].update(first=1)),
    "a guest that falls out of a host that keeps all": ("falls-out-only-behind", fall_out),
    "a guest that falls out though it was on time": ("guest-stays", fall_out),
    "a rack that may be lost, and has the only copies": ("rack-spare", lambda h: one_racks_files(h, "racks")),
    "confirmed rounds that one rack alone had synced": ("rack-synced", lambda h: one_racks_files(h, "blackout")),
    "an output with two copies in a rack": ("rack-spread", lambda h: crowd_a_rack(h, lambda status, rack: status["outputs"][0].update(machines=rack))),
    "a standby in its head's rack": ("standby-apart", lambda h: crowd_a_rack(h, lambda status, rack: [feed.update(machines=rack[:1], standby=rack[1]) for feed in status["inputs"]])),
    "input acknowledged by one rack": ("one-rack", lambda h: ack_in_a_window(h, "one-rack")),
    "input acknowledged by two of five": ("two-at-work", lambda h: ack_in_a_window(h, "two-at-work")),
    **{f"a wait in vain for {rule}": (rule, lambda h, rule=rule: add(h, "wait", what=rule, ok=False, took=90)) for rule in WAITS.split()},
    **{f"a wrong value for {rule}": (rule, lambda h, rule=rule: add(h, "expect", rule=rule, got=0, right=1)) for rule in VALUES.split()},
}
NIGHTS = [("operators", 30, [], DOCTORS), ("racked-tenants", 0, ["take_tenants", "rack_away"], OF_RACKS_AND_GUESTS)]  # Profile, seconds, episodes.


def broken_rules(folder, name):
    history = judge.load(folder / "history.jsonl")
    if name: (DOCTORS | OF_RACKS_AND_GUESTS)[name][1](history)
    return {rule: len(texts) for rule, texts in judge.Judge(history).broken.items()}


def agrees_with_oracle():
    graph = large_graph(random.Random(), "g", 256, 1000, "ab")
    graph["node"] = [node | {"stage": "noise", "params": {"seed": 7 + i}} if node["stage"] in ("input", "echo") else node for i, node in enumerate(graph["node"])]
    graph["link"] = [link for link in graph["link"] if link["to"] != "e"]
    oracle = runpy.run_path(str(truth.HERE.parent / "oracle.py"))
    same = types.SimpleNamespace(nodes=graph["node"], links=[link | {"frame": 256} for link in graph["link"]], frame_bytes={"all": 256},
                                 outputs={output["name"]: output | {"frame": 256} for output in graph["output"]})
    with tempfile.TemporaryDirectory() as folder: theirs = oracle["right_digests"](same, oracle["Pool"](folder, same), {}, 2000)
    return truth.compute(graph, None, 2000)["side"] == theirs["side"].tolist()


def main(folders):
    print("truth.cpp", "agrees with" if (ok := agrees_with_oracle()) else "DIFFERS FROM", "checker/oracle.c")
    for folder, (*_, doctors) in zip(folders, NIGHTS):
        with concurrent.futures.ProcessPoolExecutor(4) as pool:
            before, *after = pool.map(broken_rules, [folder] * (len(doctors) + 1), [None, *doctors])
        print(f"as recorded, {folder.name} breaks:", ", ".join(before) or "nothing")
        for (name, (rule, _)), broken in zip(doctors.items(), after):
            ok &= (caught := broken.get(rule, 0) > before.get(rule, 0))
            print("caught" if caught else "MISSED", f"{name}: {rule}", flush=True)
    return 0 if ok else 2
