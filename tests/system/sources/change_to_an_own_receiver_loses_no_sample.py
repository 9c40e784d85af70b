#!/usr/bin/python3
"""A loss, which the fix of 924 misses. docs/sources.md: after a change of command "a receiver and its standby do so in turn, each once the other is warm, so no sample is lost",
and "a receiver of your own counts as warm after two seconds".

Nothing fails. The command is changed from `tidelock receive` to a receiver of one's own, which says nothing of its warmth. After 30 s the head goes to the new standby, and then back
beside its node, before the receiver there listens or the standby has logged the time between. That is flagged. With `slow` the new one takes 3 s to listen, as on a busy host.

Cause: place_for_head (src/coordinator/feeds/standbys.cpp) moved the head, with no need, to a mute receiver that had run for 2 s."""
# Bug: 985
# Cases: slow
import sys
sys.dont_write_bytecode = True
from support.lab import *
sys.path.insert(0, str(Path(os.environ.get("PROGRAM", T)).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)

if "own" in sys.argv:  # It keeps every packet, and flags what came before its first only once the log has stood still for 6 s.
    time.sleep(3 * ("slow" in sys.argv))
    wire = socket.socket(type=socket.SOCK_DGRAM); wire.bind(("127.0.0.1", int(os.environ["PORT"]))); have = set()
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)  # By default a pause of a fifth of a second loses packets.
    def listen():
        while packet := wire.recv(2000): second, index = struct.unpack_from("<II", packet); have.add(second * PER_SECOND + (index & 0xffffff))
    def say(word): "speaks" in sys.argv and print("standby:", word, file=sys.stderr, flush=True)
    def write():
        while True:
            time.sleep(.05); first = end
            if not have or (first < min(have) and time.time() - grew_at < 6): continue
            with contextlib.suppress(tidelock.BadInput):
                cluster.feed("dish", b"".join(frame(n) if n in have else FLAGGED for n in range(first, max(have))), first)
    say("cold"); threading.Thread(target=listen, daemon=True).start()
    cluster = tidelock.connect(etcd=sys.argv[2], key=sys.argv[3]); end, grew_at = cluster.status()["inputs"][0]["acked"], time.time()
    threading.Thread(target=write, daemon=True).start()
    while True:
        if (acked := cluster.status()["inputs"][0]["acked"]) > end: end, grew_at = acked, time.time()
        say("warm" if have and end >= min(have) else "cold"); time.sleep(.2)

with Lab() as c:
    cluster_with_ports(c, 4)
    def submit(remark, *more):
        write_graph(c, RECEIVE if remark == os.environ.get("BUILT_IN", "one") else f"PROGRAM={T} exec {sys.executable} {os.path.abspath(__file__)} own {c.url} {c.root / 'key'} {' '.join(sys.argv[1:])} {remark}", standby=True)
        need(c("submit", c.graph, *more).returncode == 0, "submit")
    submit("one", "--machines", 4); digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 5000, 60) and steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    c.kill(before["machines"][0]) if "kill" in sys.argv else submit("two")
    time.sleep(40); need(steady(c), "the head did not come back"); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
