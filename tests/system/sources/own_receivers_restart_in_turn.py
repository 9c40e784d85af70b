#!/usr/bin/python3
"""A loss, which the fixes of 367 and 725 miss. docs/sources.md: after a change of command "a receiver and its standby do so in turn, each once the other is warm, so no sample is lost",
and "a receiver of your own counts as warm after two seconds, unless it has written the line `standby: cold`".

Nothing fails. A receiver of one's own, which says nothing of its warmth, has a warm standby, and its command is changed. Both are killed at once, and the time between is flagged.
With `speaks` it writes those lines, and with `kill` the head's machine is killed instead: in neither is a sample lost.

Cause: Sources::may_linger (src/agent/sources/sources.cpp) wants a warmth of cold or more, and `unsaid` is less. Nor does sources_to_restart (src/coordinator/feeds/standbys.cpp) count it as warm."""
# Bug: 924
# Cases: speaks, kill
import sys
sys.dont_write_bytecode = True
from support.lab import *
sys.path.insert(0, str(Path(os.environ.get("PROGRAM", T)).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)

if "own" in sys.argv:  # It keeps every packet, and flags what came before its first only once the log has stood still for 6 s.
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
        write_graph(c, f"PROGRAM={T} exec {sys.executable} {os.path.abspath(__file__)} own {c.url} {c.root / 'key'} {'speaks' * ('speaks' in sys.argv)} {remark}", standby=True)
        need(c("submit", c.graph, *more).returncode == 0, "submit")
    submit("one", "--machines", 4); digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 5000, 60) and steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    c.kill(before["machines"][0]) if "kill" in sys.argv else submit("two")
    time.sleep(20); need("kill" in sys.argv or steady(c), "the head did not come back"); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
