#!/usr/bin/env python3
"""Runs the commands of docs/deploy.md on three make-believe machines, then takes etcd away under the running graph.

Needs root, and the package from `make deb`. Each machine has its own network, processes, host name and copy-on-write
/etc, /usr and /var, so the host is left as it was. Only systemctl and scp are stand-ins; see stand-ins/.
"""
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NAMES = ("m1", "m2", "m3")
FRAME = 4096
SHELL = {"PATH": "/usr/local/sbin:/usr/sbin:/usr/bin", "HOME": "/root"}


class Machine:
    def __init__(self, name, scratch):
        self.name, self.address = name, f"10.0.0.{name[1]}"
        home = scratch / self.address
        for folder in ("root", "data", "layers"):
            (home / folder).mkdir(parents=True)
        shutil.copy(next(ROOT.glob("build/tidelock_*.deb")), home / "root")
        self.init = subprocess.Popen(["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child",
                                      "bash", "-ec", f"""
            hostname {name}; mount -t tmpfs run /run; mount -t tmpfs layers {home}/layers; cd {home}/layers
            for top in etc usr var; do
              mkdir $top $top.work; mount -t overlay overlay -o lowerdir=/$top,upperdir=$top,workdir=$top.work /$top
            done
            cp {ROOT}/tests/support/stand-ins/* /usr/local/sbin; mkdir -p /var/lib/tidelock /run/peers
            mount --bind {home}/data /var/lib/tidelock; mount --bind {scratch} /run/peers; mount --bind {home}/root /root
            echo; sleep infinity & wait"""], stdout=subprocess.PIPE)
        assert self.init.stdout.readline()
        self.pid = Path(f"/proc/{self.init.pid}/task/{self.init.pid}/children").read_text().strip()
        subprocess.run(f"ip link add name {name} type veth peer name eth0 netns {self.pid} && ip link set dev {name} master lan up",
                       shell=True, check=True)
        self.run(f"ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up")

    def command(self, script):
        return ["nsenter", "--target", self.pid, "--net", "--mount", "--uts", "--pid", "bash", "-eo", "pipefail", "-c", f"cd; {script}"]

    def run(self, script):
        return subprocess.run(self.command(script), env=SHELL, check=True, stdout=subprocess.PIPE, text=True).stdout

    def client(self, words):
        return self.command(f". /etc/tidelock/agent.conf; tidelock {words}")

    def status(self):
        return json.loads(subprocess.check_output(self.client("status $CLUSTER --json"), env=SHELL))

    def leads_etcd(self):
        status = json.loads(self.run(f"cd /etc/tidelock; etcdctl --cacert ca.pem --cert client.pem --key client.key "
                                     f"--endpoints {self.address}:2379 endpoint status -w json"))[0]["Status"]
        return status["leader"] == status["header"]["member_id"]


class Follower(threading.Thread):
    def __init__(self, machine, first):
        super().__init__(daemon=True)
        self.process = subprocess.Popen(machine.client(f"read $CLUSTER science --follow --from {first}"), env=SHELL, stdout=subprocess.PIPE)
        self.machine, self.first, self.digests, self.times = machine, first, [], []
        self.start()

    def run(self):
        while frame := self.process.stdout.read(FRAME):
            self.times.append(time.monotonic())
            self.digests.append(hashlib.sha256(frame).digest())

    def watch(self, what, seconds):
        """Reports on the time since the last call."""
        time.sleep(seconds)
        times, self.times = [*self.times, time.monotonic()], self.times[-1:]
        print(f"{what}: {len(times) - 2} rounds, longest gap {max(b - a for a, b in zip(times, times[1:])):.2f} s", flush=True)
        assert times[-1] - times[-2] < seconds / 2, "the output has stopped"

    def check(self):
        digests = list(self.digests)
        right = subprocess.Popen(self.machine.client(f"reference graph.toml --synthetic 1 --output science --rounds {self.first + len(digests)}"),
                                 env=SHELL, stdout=subprocess.PIPE).stdout
        assert [hashlib.sha256(frame).digest() for frame in iter(lambda: right.read(FRAME), b"")][self.first:] == digests, "WRONG BYTES"
        print(f"all {len(digests)} rounds are right")


def follow(machines):
    for where, script in re.findall(r"```sh\n# on (.*?)\n(.*?)```", (ROOT / "docs/deploy.md").read_text(), re.S):
        for machine in machines:
            if where in ("every machine", machine.name):
                print(f"{machine.name}$ {script.splitlines()[0]} ...\n{machine.run(script)[-400:]}", end="", flush=True)
    for machine in machines:
        assert set(machine.run("ps -C tidelock -o user=").split()) == {"tidelock"}, "an agent, or a node, runs as root"


def lose_etcd(machines):
    follower = Follower(machines[0], machines[0].status()["outputs"][0]["saved"])
    follower.watch("all well", 5)
    leader = next(machine for machine in machines if machine.leads_etcd())
    leader.run("systemctl kill etcd")
    follower.watch("etcd's leader killed", 4)
    for machine in machines:
        machine.run("systemctl kill etcd")
    follower.watch("all of etcd killed", 15)
    for machine in machines:
        machine.run("systemctl start etcd")
    follower.watch("etcd back", 5)
    victim = next((machine for machine in machines[1:] if machine.leads_etcd()), machines[1])
    print(f"{machines[0].status()['rewinds']} rewinds so far; {victim.name} leads etcd: {victim.leads_etcd()}")
    subprocess.run(["ip", "link", "set", "dev", victim.name, "down"], check=True)
    follower.watch(f"{victim.name} unplugged, with its agent and its member of etcd", 12)
    follower.check()


def main():
    if sys.argv[1:] != ["--inside"]:
        os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--inside"])
    subprocess.run("ip link add name lan type bridge && ip link set lan up", shell=True, check=True)
    machines = []
    with tempfile.TemporaryDirectory() as scratch:
        try:
            machines.extend(Machine(name, Path(scratch)) for name in NAMES)
            follow(machines)
            lose_etcd(machines)
        except Exception:
            for machine in machines:
                print(machine.run("tail -n 30 /var/log/*.unit.log || true"))
            raise
        finally:
            for machine in machines:
                machine.init.kill()
                machine.init.wait()


if __name__ == "__main__":
    main()
