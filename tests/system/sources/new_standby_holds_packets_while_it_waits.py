#!/usr/bin/env python3
"""A loss of samples, which the last fix of 837 causes. O9: `receive` logs each packet's samples; a standby holds what the head lacks.

The standby's receiver is started again, and the head's machine stalls just before the new one listens. Every packet from then on reaches the new standby's socket, but
it reads none for 1.5 s, the socket overflows, and those samples are logged as flags. The agents lack CAP_NET_ADMIN, as a service does. With STALL=0 nothing is lost."""
# Bug: 882
import sys
sys.dont_write_bytecode = True
from support.lab import digitiser as sources_lab
from support.lab import *
RATE = sources_lab.PER_SECOND = 8000

def listeners(c):
    table = Path("/proc/net/udp").read_text(); return {m for m, p in c.ports.items() if f":{p:04X} " in table}
with Lab() as c:
    c.cluster(0); c.machines = [f"m{i}" for i in range(4)]; c.ports = {m: 14000 + i for i, m in enumerate(c.machines)}
    for m in c.machines: c.agent(m, pre=["setpriv", "--bounding-set=-net_admin", "env", f"PORT={c.ports[m]}"])
    write_graph(c, f"echo $$ > {c.root}/pid$PORT; " + RECEIVE.replace(str(PER_SECOND * FRAME), str(RATE * FRAME)), standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid") and len(listeners(c)) == 2), "no standby"); time.sleep(2)
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(2); need(before := steady(c), "no standby")
    head, standby = before["machines"][0], before["standby"]
    os.kill(int((c.root / f"pid{c.ports[standby]}").read_text()), signal.SIGKILL); need(until(lambda: listeners(c) == {head}), "not killed")
    while listeners(c) == {head}: time.sleep(.001)
    if os.environ.get("STALL") != "0": os.kill(before["source_pid"], signal.SIGSTOP)
    at = digitiser.sent; need(until(lambda: digitiser.sent > at + 4 * RATE, 200), "the digitiser is too slow")  # That is 4 s, if the host lets this script keep up.
    need(until(lambda: dish(c).get("acked", 0) > at + 4 * RATE, 36), "the feed did not go on"); digitiser.on = False
    lost = flagged_rounds(c, before["acked"]); late = [n for n in lost if n > at + RATE // 10]
    print(f"the new standby listened from round {at}; {len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}; {len(late)} of them reached its socket")
    sys.exit(int(bool(late)))
