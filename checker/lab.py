"""A cluster on this host, whose machines each have their own process group, disk and network namespace."""
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import urllib.request
from collections.abc import Iterator

from disks import Disk

INSIDE = "CHECKER_IN_NAMESPACES"
CLIENTS = "10.9.0.1"  # Only ever inside the private network namespace.
UNSHARE = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--net", "--mount", "--pid", "--fork", "--mount-proc",
           "--kill-child"]


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def permitted(script):
    with contextlib.suppress(FileNotFoundError):
        return subprocess.run([*UNSHARE, "sh", "-ec", script], capture_output=True).returncode == 0
    return False


def enter_namespaces():
    """Starts this program again in namespaces of its own, if that is permitted. Nothing that it starts outlives it."""
    probe = "ip link add name a type veth peer name b; ip link add name c type bridge; nft add table ip t"
    if INSIDE not in os.environ and permitted(probe):
        os.execvpe(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})


def best_disks():
    if INSIDE not in os.environ:
        return "folder"
    probe = "mount -t tmpfs t /mnt; mkfs.ext4 -q /mnt/image 8M; mount -o loop /mnt/image /mnt"
    return "ext4" if permitted(probe) else "tmpfs"


class Server:
    """An agent or a member of etcd, with all that it starts."""

    def __init__(self, name, host, logs):
        self.name, self.host, self.log, self.process, self.command = name, host, logs / f"{name}.log", None, None

    def start(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, process_group=0)

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self):
        """Returns the exit code if it had already ended by itself."""
        if self.process:
            code = self.process.poll()
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None
            return code


class Lab:
    def __init__(self, program, scratch, logs, machines, disks, members=1, agent_options=(), cores=None, gigabytes=4):
        self.networked = INSIDE in os.environ
        self.key, self._scratch, self._disks, self._reserved = scratch / "key", scratch, disks, []
        self._gigabytes = gigabytes
        self.key.write_bytes(os.urandom(32))
        if self.networked:
            shell(f"mount -t tmpfs run /run; ip link set lo up; ip link add name lan type bridge; "
                  f"ip address add {CLIENTS}/24 dev lan; ip link set lan up")
        self.members = [Server(f"etcd{i}", self._host(f"etcd{i}", 200 + i), logs) for i in range(members)]
        self._describe_etcd(scratch)
        self.cluster_options = ["--etcd", ",".join(member.url for member in self.members), "--key", self.key]
        confined = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        self._agent = [*confined, program, "agent", *self.cluster_options, *agent_options]
        self.machines, self._machine_numbers, self._numbers = [], itertools.count(), itertools.count(1)
        for _ in range(machines):
            self.add_machine()

    def add_machine(self, *options):
        name = f"m{(number := next(self._machine_numbers))}"
        machine = Server(name, self._host(name, 10 + number), self.members[0].log.parent)
        self._equip(machine, Disk(self._scratch / name, self._disks, self._gigabytes), 7000)
        machine.command += options
        self.machines.append(machine)
        return machine

    def _equip(self, machine, disk, port):
        machine.disk = disk
        machine.command = [*self._on(machine), *self._agent, "--name", machine.name, "--dir", disk.folder,
                           "--listen", f"{machine.host}:{port if self.networked else 0}"]

    def add_twin(self, machine):
        """Another agent of the same name, with a disk of its own."""
        number, twin = next(self._numbers), Server(machine.name, machine.host, machine.log.parent)
        self._equip(twin, Disk(machine.disk.root.with_name(f"twin{number}"), machine.disk.kind), 7000 + number)
        self.machines.append(twin)
        return twin

    def remove(self, machine):
        machine.kill()
        machine.disk.unmount()
        self.machines.remove(machine)

    def _host(self, name, number):
        if not self.networked:
            return "127.0.0.1"
        shell(f"ip netns add {name}; ip link add name {name} type veth peer name eth0 netns {name}; "
              f"ip link set {name} master lan up; ip -n {name} address add 10.9.0.{number}/24 dev eth0; "
              f"ip -n {name} link set eth0 up; ip -n {name} link set lo up")
        return f"10.9.0.{number}"

    def _on(self, server):
        return ["nsenter", f"--net=/run/netns/{server.name}"] * self.networked

    def _reserve_port(self):
        """The kernel gives a bound port to nobody else, but etcd may listen on it, since this socket never does."""
        self._reserved.append(holder := socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def _describe_etcd(self, scratch):
        for member in self.members:
            member.url, member.peer_url = (f"http://{member.host}:{port if self.networked else self._reserve_port()}"
                                           for port in (2379, 2380))
        peers = ",".join(f"{member.name}={member.peer_url}" for member in self.members)
        for member in self.members:
            member.disk = Disk(scratch / member.name, "folder")
            member.command = [*self._on(member), "etcd", "--name", member.name, "--data-dir", member.disk.folder,
                              "--listen-client-urls", member.url, "--advertise-client-urls", member.url,
                              "--listen-peer-urls", member.peer_url, "--initial-advertise-peer-urls", member.peer_url,
                              "--initial-cluster", peers, "--logger=zap", "--log-level=error"]

    def machine(self, name):
        return next(machine for machine in self.machines if machine.name == name)

    def etcd_leader(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for member in self.members:
            with contextlib.suppress(OSError), direct.open(member.url + "/v3/maintenance/status", b"{}", 1) as answer:
                status = json.load(answer)
                if status.get("leader") == status["header"]["member_id"]:
                    return member
        return self.members[0]

    @contextlib.contextmanager
    def firewall(self, server, incoming=None, outgoing=None):
        """Applies nftables rules to what a server receives and sends. Dropped packets vanish without an error."""
        table = f"ip fault{next(self._numbers)}"
        chains = [f'chain {hook} {{ type filter hook {hook} priority 0; {way} "eth0" {rule}; }}'
                  for hook, way, rule in (("input", "iifname", incoming), ("output", "oifname", outgoing)) if rule]
        subprocess.run([*self._on(server), "nft", "-f", "-"], check=True, text=True,
                       input="\n".join([f"table {table} {{", *chains, "}\n"]))
        yield
        subprocess.run([*self._on(server), "nft", f"delete table {table}"], check=True)

    def bytes_sent(self, server: Server) -> int:
        shown = subprocess.check_output([*self._on(server), "ip", "-json", "-stats", "link", "show", "eth0"])
        return json.loads(shown)[0]["stats64"]["tx"]["bytes"]

    @contextlib.contextmanager
    def throttle(self, server: Server, bytes_per_s: float) -> Iterator[None]:
        queue = [*self._on(server), "tc", "qdisc"]
        subprocess.run([*queue, *f"add dev eth0 root tbf rate {bytes_per_s:.0f}bps burst 16k latency 30ms".split()],
                       check=True)
        yield
        subprocess.run([*queue, *"del dev eth0 root".split()], check=True)

    def close(self):
        for server in self.machines + self.members:
            server.kill()
        for machine in self.machines:
            machine.disk.unmount()
        for holder in self._reserved:
            holder.close()
        if self.networked:
            shell("ip -all netns delete; ip link delete lan; umount -l /run")
