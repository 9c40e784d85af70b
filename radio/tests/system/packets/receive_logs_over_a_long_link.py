#!/usr/bin/env python3
"""A hang, in which every sample is lost. docs/digitisers.md: `receive` "keeps the samples until the cluster has logged them".
docs/promises.md: none of the promises "depends on anything happening in time".

A receiver stands at a distant station, 280 ms there and back, as from Australia to Europe. `feed` works over that link. `receive` never logs
a round: before it flags the time up to its first packet, it waits for two answers from the log's head within 500 ms of each other, and it
asks only 250 ms after the last answer. So with any head that takes over 250 ms to answer, it waits for ever, and overflows."""
# Bug: 261
import collections, fcntl, select, sys
sys.dont_write_bytecode = True
from support.lab import *

ONE_WAY, PER_SECOND, SECONDS_SENT = .14, 500, 20
if not os.environ.get("OWN_NETWORK"): os.execvpe("unshare", ["unshare", "-n", sys.executable, __file__], os.environ | {"OWN_NETWORK": "1"})
def tun(name):
    device = os.open("/dev/net/tun", os.O_RDWR); fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001)); return device
def relay(near, far):
    under_way = collections.deque()
    with contextlib.suppress(OSError):
        while True:
            for device in select.select([near, far], [], [], max(0, under_way[0][0] - time.time()) if under_way else .1)[0]:
                under_way.append((time.time() + ONE_WAY, near + far - device, os.read(device, 65536)))
            while under_way and under_way[0][0] <= time.time(): os.write(*under_way.popleft()[1:])
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    ends, station = (tun("near"), tun("far")), c.start("station", ["unshare", "-n", "sleep", 120]).pid
    need(until(lambda: os.readlink(f"/proc/{station}/ns/net") != os.readlink("/proc/self/ns/net")), "no namespace")
    there = f"nsenter -t {station} -n"
    for line in ("ip link set lo up", f"ip link set far netns {station}", "ip addr add 10.9.0.1/24 dev near", "ip link set near up",
                 f"{there} ip addr add 10.9.0.2/24 dev far", f"{there} ip link set far up"): need(sp.run(line.split()).returncode == 0, line)
    threading.Thread(target=relay, args=ends, daemon=True).start()
    url, log = "http://10.9.0.1:2379", c.root / "receive.log"; (c.root / "key").write_bytes(os.urandom(32)); c.at = ["--etcd", url, "--key", str(c.root / "key")]
    c.start("etcd", ["etcd", "--data-dir", c.root / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url])
    for name in ("m0", "m1", "m2"): c.start(name, [T, "agent", *c.at, "--name", name, "--dir", c.root / name, "--listen", "10.9.0.1:0"])
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); ok(c("submit", c.graph, "--machines", 3), "submit")
    ok(sp.run([*there.split(), T, "feed", *c.at, "ant1"], input=bytes(256 * 500), capture_output=True, timeout=40), "feed over the link")
    c.start("receive", [*there.split(), T, "receive", *c.at, "ant0", "--station", 1, "--sender", "0.0.0.0", "--listen", "10.9.0.2:7148"])
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); began = time.time()
    for index in range(SECONDS_SENT * PER_SECOND):
        time.sleep(max(0, began + index / PER_SECOND - time.time())); wire.sendto(vdif(100 + index, PER_SECOND, b"\x05" * 256), ("10.9.0.2", 7148))
    logged = until(lambda: time.sleep(.5) or feed_status(c, "ant0")["acked"], 60) or 0
    print(f"of {SECONDS_SENT * PER_SECOND} rounds sent, {logged} are logged; receive last said: {log.read_text().splitlines()[-1]}")
    sys.exit(int(logged == 0 or "overflowed" in log.read_text()))
