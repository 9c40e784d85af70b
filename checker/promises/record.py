"""record.py PROFILE SEED SECONDS FOLDER [EPISODE...]: plays one night, and writes FOLDER/history.jsonl. `check` gives it its namespaces."""
import json, random, signal, sys, time, traceback
from pathlib import Path
sys.dont_write_bytecode = True
import truth
from clients import Lab, Run, large_graph, small_graph, split_graph
from faults import Stuck
from continuity import Continuity
from world import Folder, World, until

STORMS = "storm storm storm flurry flurry lose_disks lose_in_a_storm lose_in_a_storm lose_in_a_storm damage damage scatter blackout frozen_node kill_storm"
RACKS = "lose_racks_in_turn lose_racks_in_turn lose_a_rack_in_a_storm lose_a_rack_in_a_storm rack_away one_rack_left"
LAYOUTS = {4: ["aabc", "aa--"], 6: ["aabbcc", "aaabbc", "aaabcd", "aabb--"], 7: ["aaabbcc", "aaaabbc", "aabbccd"], 8: ["aabbccdd", "aaabbbcc", "aaaabbc-"]}  # Each machine's rack, or none.
PROFILES = {  # The machines, etcd's members, the episodes that are drawn, and those that it begins with.
    "pair": ([2], 1, f"{STORMS} stop_and_resume", "quiet_feed"),
    "storm3": ([3, 3, 4], 3, f"{STORMS} lasting lasting erase_output without_etcd foreign_disk attrition", "frozen_node"),
    "storm6": ([5, 6, 6], 3, f"{STORMS} lasting lasting lose_disks erase_output drain attrition", "draw_head without_etcd"),
    "storm11": ([11], 1, f"{STORMS} lasting lasting lose_disks rebalance attrition drain_two", "draw_head blackout"),
    "crowded": ([3, 4], 1, f"{STORMS} lasting frozen_node kill_storm stop_and_resume rebalance calm_audit", "frozen_node"),
    "flood": ([3, 5, 6], 1, "storm storm flurry flurry lose_disks lose_in_a_storm lose_in_a_storm damage blackout lasting drain stop_and_resume", "lasting"),
    "operators": ([3, 5, 6], 1, "storm storm flurry lose_disks lose_in_a_storm damage scatter attrition drain drain drain_two stop_and_resume stop_and_resume erase_output rebalance calm_audit blackout lose_etcd", "rebalance"),
    "sources": ([3, 5, 6], 1, "storm storm flurry standby standby lasting lose_disks lose_in_a_storm blackout stop_and_resume drain rebalance lose_etcd", "standby"),
    "etcd-loss": ([5, 6], 1, "lose_etcd lose_etcd lose_etcd shifts shifts storm flurry lose_disks damage stop_and_resume drain attrition crowd", "foreign_disk shifts"),
    "folder": ([3, 5], 0, "kill_in_folder restart_folder restart_folder erase_output", "restart_folder"),
    "addresses": ([7], 1, "same_address small_packets storm lose_disks", "same_address small_packets"),
    "deaf": ([5, 6], 1, "deaf_head deaf_standby drain_both receive_without_etcd frozen_generator storm", "deaf_head deaf_standby drain_both receive_without_etcd frozen_generator"),
    "cramped": ([3], 1, "storm flurry", "feed_ahead"),
    "backups": ([3], 1, "recover_with_an_old_disk restore_a_backup drain_the_last_copy storm", "recover_with_an_old_disk drain_the_last_copy restore_a_backup"),
    "requests": ([5], 1, "storm stop_and_resume", "leading_zeros pin_a_replay import_a_recorded_feed slow_resumption lose_the_clusters_key"),
    "depleted": ([5, 5, 6], 1, "lose_two_short_handed lose_two_short_handed storm_short_handed", "lose_two_short_handed storm_short_handed"),
    "copied": ([3], 0, "copied_folder kill_in_folder restart_folder", "copied_folder"),
    "racks": ([9, 12], 1, "lose_a_rack lose_a_rack storm flurry blackout drain", "lose_a_rack"),
    "guests": ([3, 6], 1, "host_a_guest host_a_guest lose_disks stop_and_resume", "host_a_guest"),
    "recording": ([3, 5, 6], 1, "outlive_a_recording", "outlive_a_recording"),
    "failed": ([3, 5, 6], 1, "log_for_a_failed_run", "log_for_a_failed_run"),
    "confined": ([6], 1, "lose_one_cell", "lose_one_cell"),
    "cells": ([7, 9], 1, "pile_up_cells", "pile_up_cells"),
    "deleted": ([2, 2, 3], 1, "delete_logs", "delete_logs"),
    "torrent": ([3, 6], 1, "torrent", "torrent"),
    "deep": ([5, 6], 1, "kill_storm kill_storm flurry flurry storm lasting lose_in_a_storm frozen_node calm_audit stop_and_resume", "kill_storm flurry"),
    "turn": ([9, 10], 1, "kill_storm flurry storm lasting lose_disks frozen_node drain rebalance stop_and_resume", "frozen_node lasting kill_storm"),
    "strangers": ([3, 5], 1, "another_station", "another_station"),
    "uneven": ([4, 6, 6, 7, 8], 1, f"{RACKS} move_racks storm flurry blackout blackout drain stop_and_resume plain_recovery", "lose_a_rack_in_a_storm"),
    "racked-late": ([6, 7, 8], 1, f"{RACKS} move_racks blackout", "storm move_racks"),
    "racked-sources": ([6, 7], 1, "lose_racks_in_turn rack_away standby storm rebalance drain", "standby rack_away"),
    "racked-tenants": ([6, 7], 1, f"{RACKS} blackout stop_and_resume brief_guest", "take_tenants lose_racks_in_turn"),
    "tenants": ([3, 5, 6], 1, "storm flurry lose_disks lose_in_a_storm blackout lasting damage drain stop_and_resume stop_and_resume stop_and_resume plain_recovery plain_recovery "
                              "brief_guest rerun_a_tenant erase_tenants_output erase_tenants_output", "snapshot take_tenants snapshot"),
    "trimmed-host": ([6], 1, "lose_two_under_a_guest", "lose_two_under_a_guest"),
    "moody": ([3, 5, 6], 1, "fail_and_resume fail_and_resume fail_and_resume stop_and_resume snapshot", "moody snapshot fail_and_resume"),
    "moody-host": ([3, 5], 1, "fail_and_resume fail_and_resume stop_and_resume erase_tenants_output", "moody_host snapshot fail_and_resume"),
    "web": ([6, 7], 1, "confine", "confine"),
    "absent": ([5, 6, 7], 1, "two_at_work one_stays_off one_stays_off three_off cut_from_head storm", "one_stays_off two_at_work cut_from_head three_off"),
    "paused": ([3, 5, 6], 1, "paused paused paused storm standby", "paused paused"),
    "rekeyed": ([3, 5, 6], 1, "change_key change_key lose_etcd lose_disks storm blackout stop_and_resume", "change_key lose_disks change_key"),
    "packed": ([5, 6, 7, 10], 1, "blackout blackout blackout flurry flurry lose_disks lose_in_a_storm damage damage scatter storm drain attrition stop_and_resume", "blackout blackout"),
    "prompt": ([5, 6], 1, f"{STORMS} lasting stop_and_resume rebalance calm_audit", "frozen_node kill_storm"),
    "unequal": ([6, 7, 8], 1, f"{STORMS} lasting rebalance rebalance attrition attrition drain drain_two stop_and_resume", "rebalance lose_disks"),
    "exported": ([3, 5, 6], 1, "export_through_faults", "export_through_faults"),
    "switched": ([5, 6], 1, "switch_through_faults", "switch_through_faults"),
}
APART = ("recording", "failed", "confined", "torrent", "moody", "web", "trimmed-host", "exported", "switched")  # Their episodes bring runs of their own, so the main one is small.
LIKE = {"paused": "sources", "rekeyed": "sources", "deaf": "sources", "strangers": "sources", "copied": "folder", "cells": "deep", "racked-sources": "sources", "racked-tenants": "tenants", "moody-host": "moody"}  # These have another profile's cluster and load.


def add_sources(world, run):
    """a prints and b sends, each start with bytes of its own; c prints from round 0; d receives packets, with a standby, and f sends."""
    def command(mode, stream): return f"env SKEW=0 {sys.executable} -S {truth.HERE}/source.py {mode} {stream} {run.size} {run.graph['rate']} {run.began}"
    nodes, sky = {node["name"]: node for node in run.graph["node"]}, run.stream("d", "source")
    nodes["a"]["source"] = command("fresh", world.root / "a.starts") + " {from}"
    nodes["b"]["source"] = command("fresh", world.root / "b.starts") + " {from} | tidelock feed --from {from}"
    nodes["c"]["source"] = command("fixed", run.stream("c", "source"))
    nodes["f"] |= {"source": command("fixed", run.stream("f", "source")) + " {from} | tidelock feed --from {from}"}
    nodes["d"] |= {"standby": True, "source": "tidelock receive --listen 239.77.0.1:7148 --station 0 --sender 0.0.0.0 --interface eth0 --hold 600 --max-gap 3600 --patience 0.5 "
                                              f"--start 2020-01-01T00:00:00 --sample-rate {run.size * run.graph['rate']}"}
    world.note("stream", run=run.id, log="d", stream=truth.FLAGS, kind="source")
    world.spawn("digitiser", [*command("packets", sky).split(), "239.77.0.1", world.address["client"]])
    run.file.write_text(truth.toml(run.graph))


def begin(profile, world, lab, rng, machines):
    size, rate = rng.choice([(64, 1000), (256, 1000), (256, 500), (1024, 500)])
    if profile == "racks": size, rate = 4096, 500  # Only shards of such frames are written around the page cache.
    if profile == "packed": size, rate = rng.choice([512, 1000, 4096, 4096]), 1000
    world.crowded = profile == "crowded"  # With one core each, its agents make their nodes take turns.
    graph = small_graph(rng, "main", 4096, 5000) if profile == "flood" else large_graph(rng, "main", size, rate, "abcdf" if profile == "sources" else "ab", 36 * world.crowded)
    if profile in ("addresses", "cramped", *APART): graph = small_graph(rng, "main", 1024 if profile == "addresses" else 64, 1000)
    if profile in ("deep", "prompt"):  # A cut then takes seconds to cross the graph, so cells start from cuts that others have yet to reach.
        graph = large_graph(rng, "main", size, rate, "ab", 6)
        for link in graph["link"]: link |= {"delay": (delay := rng.choice([link["delay"], 30 * link["delay"], 30 * link["delay"]])), "bound": 2 * delay}
    if profile == "turn":  # Every machine has deep links to every other, so only part of a backlog may be on its way to one that went back.
        graph, names = large_graph(rng, "main", 64, 500, "ab"), [f"c{i}" for i in range(machines)]
        graph["node"] += [{"name": name, "stage": "mix", "params": {"seed": rng.getrandbits(32)}, "machine": f"m{i}"} for i, name in enumerate(names)]
        pairs = [("x", names[0]), (names[-1], "z"), *((a, b) for a in names for b in names if a != b)]
        graph["link"] += [{"from": a, "to": b, "delay": (delay := rng.randint(450, 900)), "bound": 2 * delay} for a, b in pairs]
    main = Run(lab, "main", graph)
    if profile == "sources": add_sources(world, main)
    world.boot(machines)
    if profile == "folder":
        world.run_words = [main.file, "--rounds", 10**9]  # With no last round, Ctrl-C would end the run.
        world.note("call", id=-1, verb="submit", words=[], run=main.id, rounds=10**9, retain=None, rate=None)
        world.start("run"), until(lambda: lab.status(main) and main.status["state"] == "running", 60)
        world.note("exit", id=-1, code=0, why=None, err="", out="", reached=0)
    else:
        lab.submit(main, retain=25000 if profile == "flood" else None, pacing=rng.choice(["elastic", "elastic", "greedy"]),
                   words=["--machines", machines, *rng.choice([[], [], ["--checkpoint-every", 300]])])
    assert until(lambda: lab.status(main), 60), "the first run did not start"
    lab.load(main, rivals="b" * (profile not in ("etcd-loss", "folder", "backups")), roaming="a")
    if profile in ("operators", "etcd-loss") or (profile not in ("folder", "sources", "flood", "cramped", "backups", "tenants", *APART) and rng.random() < .6):
        trimmed = Run(lab, "trimmed", rng.choice([small_graph(rng, "trimmed", 4096, 1000), split_graph(rng, "trimmed", size, 1000), large_graph(rng, "trimmed", size, 1000, "a")]))
        assert lab.submit(trimmed, retain=4000).code == 0 and until(lambda: lab.status(trimmed), 60), "the second run did not start"
        lab.pin(trimmed, 1000, 1900), lab.load(trimmed)
    if profile == "operators": lab.thread("east", lab.operator, "east"), lab.thread("west", lab.operator, "west"), lab.thread("intruder", lab.intruder, main)
    if profile in ("operators", "sources", "folder") or (profile != "backups" and rng.random() < .4): lab.thread("analyst", lab.analyst)


def finish(world, lab, nemesis, rng):
    """With every fault healed, the runs must reach their ends and mend themselves, and everything is read back."""
    lab.ending = True
    for run in lab.runs: run.last = run.due() + 200
    nemesis.wait("finishes", lambda: all(min(run.followed.values()) >= run.last for run in lab.runs), 180)
    for thread, steady in lab.threads: steady or thread.join(400)
    nemesis.mends()
    for run in lab.runs:
        if not (run.of or run).retain: lab.audit(rng, run, first := rng.randrange(run.first, run.last - 900), first + 900, final=True)
    nemesis.mends(), nemesis.census("clean", lab.kept)
    world.processes.pop("run", None)  # It ends with its run.
    for run in lab.runs: lab.insist(lambda: run("stop"))
    time.sleep(2)


def read_back(world, lab):
    lab.ending = lab.ended = True
    lab.held, stopped = False, isinstance(world, Folder)
    for thread, _ in lab.threads: thread.join(5)
    deadline = world.now() + 240
    for run in (run for run in lab.kept if world.now() < deadline):
        for log in run.outputs + ["own"] * ("own" in run.feeds) if run.of else run.logs:
            for span in [None, *run.pins.values()]:
                for _ in range(4):
                    status = (not span and lab.status(run, patience=20)) or {"inputs": [], "outputs": []}
                    first = max([run.first] + [each["first"] for each in status["inputs"] + status["outputs"] if each["name"] == log and run.retain])
                    result = lab.read(run, log, *span or [first], patience=20, stopped=stopped)
                    if result.code == 0 or result.why: break
                    time.sleep(2)
                world.note("final", id=result.id)
    lab.call("runs", "--json", patience=30), time.sleep(2)
    world.note("folders", logs={machine: sorted({path.parts[-3] for path, *_ in world.log_files(machine)}) for machine in world.machines})


def main(profile, seed, seconds, out, *chosen):
    rng, out = random.Random(f"{profile}/{seed}"), Path(out)
    sizes, members, episodes, first = PROFILES[profile]
    is_uneven = profile == "uneven" or profile.startswith("racked-")
    profile, first = LIKE.get(profile, profile), " ".join(chosen) or first
    (out / "root").mkdir()
    world = (Folder if profile == "folder" else World)(out / "root", out, rng.choice(sizes), members, rng, "480M" if profile == "cramped" else "32G")
    if profile == "addresses": world.port = 7420
    if profile == "switched": world.skew = 0  # Its packets and its orders have the real time.
    if profile == "unequal": world.speeds = {name: ["--network-mbit", rng.choice([200, 1000, 1000, 5000]), "--disk-mb", rng.choice([20, 200, 200])] for name in world.machines}
    if profile == "racks": world.racks = {name: f"r{i // 3}" for i, name in enumerate(world.machines)}
    if is_uneven: world.planned = [rack.strip("-") for rack in rng.sample(rng.choice(LAYOUTS[len(world.machines)]), len(world.machines))]
    if is_uneven and profile != "racked-late": world.racks = dict(zip(world.machines, world.planned))
    lab = Lab(world, seed)
    lab.packs, lab.latency = profile in ("packed", "exported"), rng.choice([.5, .5, .1]) if profile == "prompt" else None
    world.note("begin", profile=profile, seed=seed, machines=len(world.machines), skew=world.skew)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        machines = rng.choice([2, 3, *[len(world.machines)] * 4]) if profile.startswith("storm") else len(world.machines)  # The rest join later.
        begin(profile, world, lab, rng, machines)
        nemesis, plan, deck = Continuity(lab, random.Random(f"{profile}/{seed}/faults")), ["grow"] * (machines < len(world.machines)) + first.split(), []
        if world.racks: world.note("racks", racks=nemesis.by_rack(), from_start=True)
        try:
            nemesis.goes_on()
            while plan or world.now() < float(seconds):
                deck = deck or rng.sample(episodes.split(), len(episodes.split()))
                episode = (plan or deck).pop(0)
                if episode == "crowd" and (len(lab.kept) > 30 or rng.random() < .6): continue
                world.note("episode", name=episode)
                getattr(nemesis, episode)()
                if rng.random() < .7: nemesis.goes_on()
            finish(world, lab, nemesis, rng)
        except Stuck: pass
        read_back(world, lab)
        for feed in "ab":
            for line in open(path) if (path := world.root / f"{feed}.starts").exists() else []:
                world.note("stream", run=lab.runs[0].id, log=feed, kind="fresh", **json.loads(line))
        world.note("end")
    except KeyboardInterrupt: pass
    except Exception: world.note("error", text=traceback.format_exc())
    finally:
        for machine in list(world.hung): world.hang(machine, False)


if __name__ == "__main__": main(*sys.argv[1:])
