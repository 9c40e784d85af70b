"""Audits, replays and pins of a run on its own cluster, while it is being fed and machines fail."""
import json
import subprocess
from contextlib import contextmanager

from clients import Reader
from faults import entry
from scenarios.storms import erase_one, squall
from scenarios.story import black_out, coded, scenario

SPAN_ROUNDS = 800
SLOWEST = 20  # Beside a live run, a re-run may take this many times as long as the rounds did.


def bounds_of(span):
    return "--from", str(span.start), "--to", str(span.stop)


@contextmanager
def rerun(n, verb, span, *options):
    """Begins it before the body, and demands that it ends well afterwards."""
    def others():
        listed = subprocess.run([*n.recorder.on_cluster("runs"), "--json"], capture_output=True, timeout=60).stdout
        return {run["name"] for run in json.loads(listed or "[]")}
    before = others()
    n.announce(what := f"{verb} rounds {span.start} up to {span.stop}")
    with subprocess.Popen([*n.recorder.command(verb), *bounds_of(span), *options], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as command:
        try:
            n.eventually(lambda: command.poll() is not None or others() - before)
            yield
            said, errors = command.communicate(timeout=2 * n.recorder.patience_s + SLOWEST * len(span) / n.graph.rate)
        except subprocess.TimeoutExpired:
            return n.recorder.expect("progress", what, "an end", "none")
        finally:
            command.kill()
    n.recorder.expect("progress", f"the exit code of: {what} ({errors.strip()[-300:]})", 0, command.returncode)
    if verb == "audit" and said:
        n.recorder.expect("output", f"the verdict of: {what}", "identical", said.splitlines()[0])


def read_whole(n, logs, span, command):
    """The judge compares the bytes."""
    for log in logs:
        reader = Reader(n.journal, command, log, "span", first=span.start, to=span.stop)
        if not reader.wait(n.recorder.patience_s):
            reader.kill()
        n.recorder.expect("kept", f"where a reader of {span} of {log} stops, and its exit code ({reader.errors().strip()})",
                          [span.stop, 0], [reader.end, reader.process.returncode])


def saved_span(n):
    while (saved := min(n.journal.durable.values())) < 2 * SPAN_ROUNDS:
        n.flows()
    first = n.rng.randrange(saved - SPAN_ROUNDS)
    return range(first, first + SPAN_ROUNDS)


@coded()
@scenario()
def audited(n):
    """No disk is erased, so neither has an excuse."""
    n.settle()
    squall(n)
    n.settle()
    with rerun(n, "audit", saved_span(n)):
        squall(n)
        n.settle()
    with rerun(n, "replay", span := saved_span(n), "--name", "again"):
        squall(n)
        black_out(n)
    read_whole(n, n.graph.outputs, span, lambda verb: [*n.recorder.on_cluster(verb), "--run", "again"])


@coded()
@scenario(retain=1500, followers_skip=True)
def pinned(n):
    """The span is still to come when it is pinned, is written amid faults, and is left far behind by trimming."""
    n.settle()
    first = n.recorder.due() + n.graph.rate
    span = range(first, first + SPAN_ROUNDS)
    n.order("pin", *bounds_of(span), "--name", "burst")
    squall(n)
    black_out(n)
    def passed(status):
        return all(entry(status, log)["first"] > span.stop for log in n.graph.frame_bytes)
    n.recorder.expect("progress", "trimming passes the pin", True, passed(n.recorder.await_status(passed)))
    for _ in range(3):
        erase_one(n)
    read_whole(n, n.graph.frame_bytes, span, n.recorder.command)
    with rerun(n, "audit", span), n.killed(n.victim()):
        n.flows()
    n.settle()
