#!/usr/bin/env python3
"""Shows that the simulator's checks can fail: plants one bug at a time in a copy of the tree, and hunts for it.

Prints a Markdown table, and exits 1 if a bug is missed or no longer fits the code.
"""
import argparse
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Name: the file under src/, the text that is there, and what takes its place.
BUGS = {
    "head acknowledges before its own fsync": (
        "log/fanout.cpp", "member == 0 ? std::max(tail_.first, replica_.synced_end())", "member == 0 ? end_"),
    "send batches as they are coded, in any order": (
        "log/fanout.cpp", "early_.extract(sent_end_)", "early_.extract(first)"),
    "publish slots before they are filled": (
        "agent/cell/pumps.cpp", "  if (!is_copying_) return publish(copy());",
        "  if (!is_copying_) return publish(copy());\n  publish(ring_.written() + bytes / ring_.place().frame_bytes);"),
    "follower acknowledges before fsync": (
        "log/follower.hpp", "std::max(*first_, replica_.synced_end())", "received_"),
    "acknowledge with one copy": (
        "log/fanout.cpp", "ends[tail_.ensemble.code.w - 1]", "ends[tail_.ensemble.code.w - 2]"),
    "acknowledge with one spare shard": (
        "log/fanout.cpp", "ends[tail_.ensemble.code.w - 1]", "ends[tail_.ensemble.code.k]"),
    "acknowledge what the successor lacks": (
        "log/head.cpp", "if (successor_) synced = std::min(synced, successor_->quorum_end(false));", ""),
    "let one laggard deny a round": (
        "coordinator/logs/seal.cpp", "set_aside) >= code_.veto()", "set_aside) >= 1"),
    "trust an old disk": (
        "coordinator/logs/seal.cpp", "std::max<std::ptrdiff_t>(old_disks, wiped)", "std::max<std::ptrdiff_t>(0 * old_disks, wiped)"),
    "trust an empty disk": (
        "coordinator/logs/log_steering.cpp", "now.incarnation == then.incarnation", "true"),
    "skip the copy step": (
        "coordinator/logs/log_steering.cpp", "if (!last->empty() && !spread(log, *last, remedy)) return;", ""),
    "report before fencing": (
        "log/held_log.cpp", "member && tail.state == TailState::open &&", "member &&"),
    "forget a holder too soon": (
        "coordinator/facts/survey.cpp", "copy != nullptr && copy->covers(kept)", "copy != nullptr"),
    "never restore the last shard": (
        "coordinator/facts/survey.cpp", "Code::kMirrors : code.n;", "Code::kMirrors : code.n - 1;"),
    "mirror a feed that could be coded": (
        "coordinator/logs/ensembles.cpp", "ensemble{.code = code_for(log, seats_for(log)",
        "ensemble{.code = code_for(LogLayout{}, seats_for(log)"),
    "code a feed no wider than seven": (
        "core/code.hpp", "machines >= kLeastCoded ? kWidest :", "machines >= kLeastCoded ? 7 :"),
    "decode with the wrong row": (
        "log/erasure_coder.cpp", "matrix_[(shard - 1) * k + i]", "matrix_[i]"),
    "count what one returning disk has as saved": (
        "coordinator/logs/catch_up.cpp", "coverage.with_copies(2)", "coverage.with_copies(1)"),
    "a write by way of a peer compares no revision": (
        "cluster/store_bypass.cpp", "commit, key, expected,", "commit, key, also.empty() ? kAnyRevision : expected,"),
    "trust a torn tail": (
        "log/file_map.cpp", "looks_complete(file) && files_.contains(file.end)", "true"),
    "take a failed fsync for success": (
        "core/disk.hpp", "result != DiskResult::failed", "true"),
    "ignore record checksums": (
        "log/record.cpp", "(sums, records, frame_bytes_ + 4,", "(sums, records, 0,"),
    "acknowledge resent frames unseen": (
        "log/append_session.cpp", "frame.size()) != 0", "0) != 0"),
    "end a read while its output is catching up": (
        "log/reader.cpp", "answer.committed >= sure", "true"),
    "forget that nodes run ahead of their input": (
        "coordinator/logs/catch_up.cpp", "from_input[graph.log(log).node]", "std::ranges::min(from_input)"),
    "credit off by one": (
        "link/ring.hpp", "return read() + place_.bound();", "return read() + place_.bound() + 1;"),
    "credit on arrival, not on reading": (
        "link/trunk.cpp", "end.told = end.ring.read();", "end.told = end.ring.written();"),
    "trim too early": (
        "coordinator/checkpoints/trimmer.cpp", "round_now(plan, node), cuts_.needed_from(part)}", "round_now(plan, node)}"),
    "let a plugin's output catch up": (
        "coordinator/runs/run_steering.cpp", "return complete && !tail.recovered ?", "return !tail.recovered ?"),
    "rewind to a cut whose output is unsaved": (
        "coordinator/checkpoints/cut_keeper.cpp", "saved(log) >= round", "saved(log) + round >= round"),
    "call a cut safe with one copy": (
        "coordinator/checkpoints/cut_keeper.cpp", "&Copy::durable, enough_)", "&Copy::durable, 1)"),
    "restore a link's frames one slot late": (
        "node/node.cpp", "std::memcpy(ports_[port].slot(frame), snapshot", "std::memcpy(ports_[port].slot(frame + 1), snapshot"),
    "take a cell that was replaced for its successor": (
        "link/relay.cpp", "trunks.find({hello.from, hello.from_cell})",
        "std::ranges::find(trunks, hello.from, [](const auto& each) { return each.first.machine; })"),
    "leave a zombie its nodes": (
        "coordinator/nodes/restarts.cpp", "is_overloaded || !plan.machines[now].up ||", "is_overloaded ||"),
    "never take back a machine that was falsely suspected": (
        "coordinator/health/failure_detector.cpp", "member.written_off = ghost || !lives(member);",
        "member.written_off = ghost || !lives(member) || (known != ids.end() && !cluster.machines[known->second].up &&"
        " cluster.machines[known->second].incarnation == sender.incarnation);"),
    "wait for a successor though no quorum is left": (
        "coordinator/logs/ensembles.cpp", "return outlasts_its_followers(log, head);", "return true;"),
    "serve frames that the history has lost": (
        "link/trunk.hpp", "ring.place().history));", "ring.place().history + 16));"),
    "send a restarted reader more than its bound": (
        "link/trunk.cpp", "end.credit = entry.round;", "end.credit = std::max(entry.round, ring.read());"),
    "keep a cell whose nodes have changed": (
        "coordinator/nodes/survivors.cpp", " && placement[node] == plan.placement[node]", ""),
    "start a cell beyond the output that it has saved": (
        "coordinator/nodes/survivors.cpp", "std::ranges::all_of(spec.outputs, is_saved) && ", ""),
    "let a restarted writer outrun a reader that is behind": (
        "agent/cell/wiring.cpp", "placed.read - placed.unread", "placed.read"),
    "start a cell at a cut of which it has no snapshot": (
        "coordinator/nodes/survivors.cpp", "std::ranges::any_of(cuts.sources(node, cut), is_at_hand)", "true"),
    "read a closed feed beyond its commit mark": (
        "coordinator/runs/open_run.cpp", "std::max(ends[feed], holding->committed)", "std::max(ends[feed], holding->synced_end)"),
    "forget that a cell broke as it was kept": (
        "agent/cell/runner.cpp", "!cells_.at(began).is_sound()", "!cells_.at(began).path"),
}

# These can show only on crowded machines, so only such runs are tried.
CROWDED_BUGS = {
    "give back a buffer that still holds frames": (
        "link/loans.cpp", " || loan != loan_of(buffer_of(loan), ring.read())", ""),
    "write on without extending the loan": (
        "link/loans.cpp", "(loan != kNoLoan) counters.loan.compare", "(false) counters.loan.compare"),
    "borrow while the link's own slots hold frames": (
        "link/loans.cpp", " && ring.read() == ring.written()", ""),
    "lend more buffers than a core has": (
        "link/loans.cpp", "lowest >= kBuffersPerCore", "lowest > kBuffersPerCore"),
    "give a buffer back to the wrong core": (
        "link/loans.cpp", "ledger(index / kBuffersPerCore)", "ledger(0)"),
    "size the buffers for the last link, not the largest": (
        "agent/cell/wiring.cpp", "std::max(loans.buffer_bytes, bytes)", "bytes"),
    "borrow for a link that holds frames at a cut": (
        "agent/cell/wiring.cpp", "frames_held == 0 && ", ""),
    "forget a branch's sources when its outlet has room": (
        "link/ring.hpp", "place_.writer - place_.branch_bells;", "place_.writer;"),
    "hold a branch's sources too far back": (
        "agent/cell/crowding.cpp", "branch.lags[node] = lag;", "branch.lags[node] = 2 * lag;"),
    "let a node with two ports into a branch": (
        "agent/cell/crowding.cpp", "spec.outputs.size() != 1", "spec.outputs.size() < 1"),
    "lose the nodes that an idle core takes over": (
        "link/scheduler.cpp", "*node)) make_ready(*node, to);", "*node) && *node == spare.node) make_ready(*node, to);"),
    "leave a core busy with nobody on it": (
        "link/scheduler.cpp", "      leave_idle(core);\n", ""),
    "make a node ready and wake no core": (
        "link/region_view.cpp", "if (!core_) scheduler().staff_an_idle_core();", ""),
    "wake no core after losing one's own": (
        "link/scheduler.cpp", "staff(core);\n  staff_an_idle_core();", "staff(core);"),
    "pin a node after a rewind": (
        "link/region_view.cpp", "if (header().superseded)\n", "if (header().superseded && !moves)\n"),
}

# These need several runs, an operator's command or the loss of etcd.
OPERATORS_BUGS = {
    "a resumption makes a new run": (
        "coordinator/request_handler.cpp", "state_.index.find(request_.name, next);", "0;"),
    "a drain forgets the runs that are closed": (
        "coordinator/cluster_state.cpp", "if (!map.runs.contains(run)) all.push_back(", "if (false) all.push_back("),
    "a drain forgets an ended run's checkpoints": (
        "coordinator/runs/needs.cpp", "lister.list_checkpoints(*steering);", ""),
    "take a disk that has not been heard to be empty": (
        "coordinator/runs/needs.cpp", "if (!seen.enough) seen.holders.add(unseen_);", ""),
    "believe what was found before a machine came or went": (
        "coordinator/runs/needs.cpp", "cluster) : is_out_of_date)", "cluster) : false)"),
    "leave a closed run on the few machines that there were": (
        "coordinator/runs/working_set.cpp", "entry.workers < machines_to_spread_over(cluster)", "false"),
    "obey an etcd that is older than the disk": (
        "agent/folder/plan_files.cpp", "return cluster.history.has_lost(file.version);", "return false;"),
    "a follower ends at a stop's last frames": (
        "client/read_client.cpp", "(answer->last || !must_be_last)", "true"),
    "a reader ends at the rounds last asked for": (
        "client/read_client.cpp", "(end || is_whole)", "true"),
    "never mend a run that is closed": (
        "coordinator/runs/working_set.cpp", "machine.second > entry.checked_at &&", "false &&"),
    "confirm an order before the disks have it": (
        "coordinator/request_handler.cpp", "return done_if(saves.enough());", "return done_if(true);"),
    "a machine that was away keeps a deleted run": (
        "coordinator/recovery/recovery.cpp", "!map.runs.contains(held)) working_set_.need(held);", "false) {}"),
    "a recovery ignores tombstones": (
        "coordinator/recovery/recovery.cpp", "    plan = plan.tombstone(version.submitted_at);\n", "    return;\n"),
    "a recovery keeps etcd's state": (
        "cluster/reconcile.cpp", "if (other.orders > plan.orders) {", "if (false) {"),
    "a recovery keeps etcd's epochs": (
        "coordinator/recovery/recovery.cpp", "= relation_of(version, present);",
        "= relation_of(version, present) == Relation::forked ? Relation::forked : Relation::behind;"),
    "a recovery forgets a trim": (
        "cluster/reconcile.cpp", "    fence(older, at);\n",
        "    fence(older, at);\n"
        "    for (LogLayout& log : merged.logs) log.trimmed = 0, log.pinned = {};\n"),
    "recover a current etcd": (
        "coordinator/recovery/recovery.cpp", "map.phase == Phase::normal && working_set_.damaged().empty() && unlisted_.empty()",
        "false"),
    "take up old roles from a snapshot": (
        "agent/session/map_follower.cpp", "return has_old_roles ||", "return"),
    "one run's failure halts them all": (
        "coordinator/coordinator.cpp", "    for (const MachineId machine : lost) {\n      if (plan.computes()",
        "if (plan.computes() && std::ranges::any_of(map().runs, [&](const auto& other) {"
        " const RunReports of(state_.detector, map(), other.first); bool broken = false;"
        " for (MachineId m = 0; m < map().machines.size(); ++m)"
        " broken |= of.latest(m) && other.second.generation > 0 && of.latest(m)->broken == other.second.generation;"
        " return broken && !other.second.ended() && !other.second.halted; })) plan.halt();"
        " for (const MachineId machine : lost) { if (plan.computes()"),
}

# These need a recovery that hears only disks that are behind.
SHIFTS_BUGS = {
    "reopen a feed whose end absent machines may hide": (
        "coordinator/logs/proof.cpp", "cluster.may_hide_epochs_since(plan.served.sequence)", "false"),
}

ANALYSTS_BUGS = {
    "audit further than the input is known to go": (
        "client/rerun_planner.cpp", "std::min(source_.progress(), computable());", "source_.progress();"),
}

SOURCES_BUGS = {
    "never ask etcd by way of a peer": (
        "cluster/store_bypass.cpp", "if (!answered) return try_a_way();", "if (!answered) return;"),
    "take frames from a source that was given up": (
        "log/append_session.cpp", "sender_.token != 0 && sender_.token != token", "false"),
    "take what a command prints from round 0 for the log's next rounds": (
        "agent/sources/sources.cpp", "? state.first : 0;", "? state.first : state.first;"),
    "end the sources with the graph": (
        "agent/sources/sources.cpp", "is_logging(plan_.state) && graph.is_feed", "!plan_.ended() && graph.is_feed"),
    "take 'not yet' for a denial": (
        "agent/sources/collector.cpp", "denied = std::min(denied, supplier.denied_end());", ""),
    "flag what a machine offers": (
        "agent/sources/collector.cpp", "offered = std::min(offered, supplier.first_offered(lacking));", ""),
    "do not await a machine that is away": (
        "agent/sources/supplier.cpp", "unanswered_for_ += time;", "unanswered_for_ += 20 * time;"),
    "take a frozen receiver for a closed one": (
        "agent/sources/supplier.cpp", "news.reception == Reception::closed ? heard_end", "news.reception <= Reception::absent ? heard_end"),
    "vouch for flags as for samples": (
        "agent/sources/collector.cpp", "pushed_.add(got_.within(span));", "pushed_.add(span);"),
    "pass samples that the log has flagged": (
        "agent/sources/feed_streams.cpp", "mark.kept.add(same.missing(doubtful));", "sound_.add(doubtful);"),
    "close the feeds with the graph": (
        "log/layout.hpp", "logs[log].is_feed ? under_way() : !ended()", "!ended()"),
}

RACKS_BUGS = {
    "put a shard too many into a rack": (
        "graph/account.cpp", "fill(members, code.n, code.losses(), load, is_fit);", "fill(members, code.n, code.losses() + 1, load, is_fit);"),
    "mend with no regard to racks": (
        "coordinator/facts/survey.cpp", "&Holder::machine) >= most_in_a_rack) return true;", "&Holder::machine) >= most) return true;"),
    "keep no shard twice where the racks are too few": (
        "coordinator/facts/survey.cpp", "&Holder::machine) < spares) continue;", "&Holder::machine) <= spares) continue;"),
    "keep every copy of a snapshot in one rack": (
        "coordinator/checkpoints/keepers.cpp", ": racks_(reports.racks()) {",
        ": racks_(std::vector<Racks::Site>(reports.racks().machines())) {"),
}

GUESTS_BUGS = {
    "delete a recording under its guest": (
        "coordinator/runs/reruns.cpp", "? guest_of(run, map) :", "? nullptr :"),
    "a guest does not hear of its host's trimming": (
        "coordinator/runs/guests.cpp", "follow_trimming(plan.logs[log], host.logs[theirs], span);", ""),
    "a guest has a schedule of its own": (
        "coordinator/runs/guests.cpp", "plan.origin_unix_ns = host.origin_unix_ns;", ""),
    "nothing bounds a guest's abandoned output": (
        "coordinator/runs/run_steering.cpp", "? ties.host : nullptr);", "? nullptr : nullptr);"),
    "a guest's stages start where its outputs do": (
        "cluster/plan.cpp", "return options.late_start().cut;", "return options.late_start().from;"),
    "a guest holds its host's rounds": (
        "coordinator/runs/reruns.cpp", "if (borrows_from(other, plan.run)) held.add(other.options.rerun->held);",
        "if (other.options.guest && other.under_way()) held.add({0, kForever});"),
}

CONFINED_BUGS = {
    "a machine goes back with the nodes that it takes in": (
        "coordinator/nodes/survivors.cpp", "beside[cell.machine].push_back(cell);", "end(cell);"),
    "a node's death ends every cell of its machine": (
        "coordinator/runs/run_steering.cpp", "plan.end_cells(id, report->sound_cells)", "plan.end_cells(id)"),
    "cells pile up": (
        "coordinator/nodes/survivors.cpp", "cells.size() >= kMostCells", "cells.size() > kMostCells"),
    "the oldest cell makes room for a new one": (
        "coordinator/nodes/survivors.cpp", "std::span(cells).subspan(1)", "std::span(cells).first(1)"),
}

UPGRADES_BUGS = {
    "pause before every log has an end": (
        "coordinator/runs/pause_keeper.cpp", "may_finish && awaited.empty()", "may_finish"),
    "keep the logs closed for a command that has died": (
        "coordinator/runs/pause_keeper.cpp", "return loop_.now() < wanted_until_;", "return wanted_until_ > Time{};"),
    "a late copy of the request begins another pause": (
        "coordinator/request_handler.cpp", "map.paused_at > request_.known", "false"),
    "an agent serves during a pause": (
        "cluster/pause.hpp", "if (record.phase == Phase::paused) return kIsPaused;", ""),
    "an agent of the old release serves": (
        "agent/session/vigil.cpp", "if (reason.empty()) return", "if (record.phase != Phase::paused) return"),
    "end a pause without the new wire": (
        "client/resumption.cpp", "next.wire_version = wire_version_;", ""),
    "stop the old guest at once": (
        "client/switch.cpp", "if (is_giving_up() || old.plan.failed()", "if (true || old.plan.failed()"),
    "stop the old recording while an antenna lags": (
        "client/seam.cpp", "if (feed.is_given_up || log.committed >=", "if (true || log.committed >="),
    "take a slow failover for a feed that waits": (
        "client/switch.cpp", "if (order_.gives_up && recording_) given_up_", "if (recording_) given_up_"),
    "go over before the next recording can have the samples": (
        "client/switch.cpp", "return logged(status(host_)) + (recording_ ? lead_ : 0) + margin;",
        "return logged(status(host_)) + margin * 0 - rounds_of(1);"),
    "samples from after the switch wait for the old recording": (
        "client/switch.cpp", "if (!is_giving_up()) set_last_round();", ""),
    "a next run has the default retention": (
        "client/run_wishes.hpp", "retain.value_or(run.retain),", "retain,"),
}

# By the simulator's option for the trials that can show them.
KINDS = {"": BUGS, "--crowded": CROWDED_BUGS, "--operators": OPERATORS_BUGS,
         "--operators --shifts": SHIFTS_BUGS, "--analysts": ANALYSTS_BUGS, "--sources": SOURCES_BUGS,
         "--racks": RACKS_BUGS, "--guests": GUESTS_BUGS, "--confined": CONFINED_BUGS,
         "--upgrades": UPGRADES_BUGS}


def misfits(root=ROOT):
    """The names of the bugs whose text is not in their file exactly once."""
    return [name for bugs in KINDS.values() for name, (path, right, _) in bugs.items()
            if not (file := root / "src" / path).exists() or file.read_text().count(right) != 1]


def copy_tree():
    """Always to the same place, so that ccache helps."""
    tree = ROOT / "build/planted"
    shutil.rmtree(tree, ignore_errors=True)
    shutil.copytree(ROOT, tree, ignore=lambda at, names: [
        name for name in names if Path(at) == ROOT and name.startswith(("build", ".git"))])
    subprocess.run(["cmake", "-S", tree, "-B", tree / "build", "-G", "Ninja", "-DCMAKE_CXX_FLAGS=-w"],
                   check=True, capture_output=True)
    return tree


def build(tree, jobs):
    made = subprocess.run(["cmake", "--build", tree / "build", "-j", str(jobs), "--target", "tidelock_sim"],
                          capture_output=True, text=True)
    if made.returncode != 0:
        sys.exit(made.stdout[-3000:])


def hunt(simulator, seeds, jobs, kind, first=1):
    """The lowest seed that fails and why, or None. Seeds start in order, so none below it is left out."""
    command = [simulator, "--seed", str(first), "--seeds", str(seeds), "--jobs", str(jobs), "--most-failures", "1"]
    command += kind.split()
    found = re.findall(r"^seed (\d+): (.*)", subprocess.run(command, capture_output=True, text=True).stdout, re.M)
    return min(((int(seed), why) for seed, why in found), default=None)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="plant only the bugs whose names contain one of these, or the 'crowded', 'operators', 'analysts', 'sources' or 'racks' ones")
    parser.add_argument("--seeds", type=int, default=20000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if stale := misfits():
        sys.exit("these no longer fit the code: " + "; ".join(stale))
    chosen = [(kind, name, bug) for kind, bugs in KINDS.items() for name, bug in bugs.items()
              if not options.words or any(word in f"{name} {kind}" for word in options.words)]
    missed = 0
    tree = copy_tree()
    build(tree, options.jobs)
    planted = tree / "build/tidelock_sim"
    unplanted = shutil.copy(planted, tree / "build/unplanted_sim")
    print("| bug | first seed | caught by |\n|---|---|---|", flush=True)
    for kind, name, (path, right, wrong) in chosen:
        file = tree / "src" / path
        sound = file.read_text()
        file.write_text(sound.replace(right, wrong))
        build(tree, options.jobs)
        caught = hunt(planted, options.seeds, options.jobs, kind)
        file.write_text(sound)
        # Two jobs, since only a worker's crash is reported.
        if caught and (anyway := hunt(unplanted, 1, 2, kind, first=caught[0])):
            sys.exit("seed {} fails with nothing planted: {}".format(*anyway))
        missed += caught is None
        print("| {} | {} | {} |".format(name, *(caught or ("", f"MISSED in {options.seeds} seeds"))), flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
