"""A second network, joined to the script's own by one cable."""
import os, shutil, subprocess as sp, sys
from .processes import T, need, until

HERE, THERE = "10.77.0.1", "10.77.0.2"

def sh(*words): need(sp.run(list(map(str, words))).returncode == 0, words)

def island(c):
    """Starts etcd here, and returns the words that run a command there."""
    pid = c.start("island", ["unshare", "--net", "sleep", "1000"]).pid
    need(until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net")), "no second network")
    there = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    if sp.run(["ip", "link", "add", "near", "type", "veth", "peer", "name", "far", "netns", str(pid)]).returncode != 0: sys.exit(77)
    sh("ip", "address", "add", HERE + "/24", "dev", "near"); sh("ip", "link", "set", "near", "up")
    sh(*there, "ip", "address", "add", THERE + "/24", "dev", "far")
    for link in "lo", "far": sh(*there, "ip", "link", "set", link, "up")
    c.cluster(0); c.kill("etcd"); shutil.rmtree(c.root / "etcd", ignore_errors=True)
    url = c.url.replace("127.0.0.1", HERE)
    c.start("etcd", [url if word == c.url else word for word in c.cmd["etcd"]]); c.at[1] = c.url = url
    return there

def agent_at(c, name, address, *options, pre=()):
    c.start(name, [*pre, T, "agent", *c.at, "--name", name, "--dir", c.root / name, "--listen", address + ":0", *options])
