"""The hardware: machines with a network namespace and an ext4 disk each, etcd, and the history of all that happens.
It runs inside namespaces of its own for network, mounts and processes, so that nothing of it is seen or left outside."""
import contextlib, fcntl, json, os, random, re, shutil, signal, struct, subprocess as sp, threading, time
from pathlib import Path
from truth import built, pack, sums

TIDELOCK = os.path.abspath(os.environ.get("TIDELOCK", "build/tidelock"))
SHUTDOWN, JOURNAL_ONLY, NO_FLUSH, FREEZE, THAW = 0x8004587D, 1, 2, 0xC0045877, 0xC0045878
LOG_FILE = re.compile(r"(\d+)-(\d+)-(\d+)(?:\.(\d+)of(\d+))?(?:\.s\d+)?(?:\.a\d+)?\.log")  # log, epoch, first round, shard, k


def sh(command): return sp.run(command, shell=True, check=True, stdin=sp.DEVNULL, stdout=sp.DEVNULL)


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end: time.sleep(.05)
    return value


def listed(paths):
    """All that `paths()` gives. A running agent removes the folder of a deleted run, also under a search, which then begins again."""
    for _ in range(20):
        with contextlib.suppress(FileNotFoundError): return sorted(paths())
    return sorted(paths())


class World:
    def __init__(self, root, out, machines, members, rng, disk_size):
        self.root, self.out, self.rng, self.disk_size = root, out, random.Random(rng.random()), disk_size
        self.port, self.skew = rng.choice([0, 7420]), rng.choice([0, 0, 3600]) * bool(members)
        self.machines, self.members = [f"m{i}" for i in range(machines)], [f"e{i}" for i in range(members)]
        self.racks, self.speeds = {}, {}
        self.address = {name: f"10.77.0.{i + 1}" for i, name in enumerate(["client", *self.members, *self.machines])}
        self.at = ["--etcd", ",".join(f"http://{self.address[e]}:2379" for e in self.members), "--key", f"{root}/key"]
        self.began, self.lock, self.history = time.monotonic(), threading.Lock(), open(out / "history.jsonl", "w")
        self.processes, self.cuts, self.hung, self.crowded = {}, [], set(), False
        os.environ |= {"XDG_CONFIG_HOME": str(root), "ETCDCTL_API": "3", "TIDELOCK_HOST": "client"}
        sh(f"mount -t tmpfs none {root}; ip link set lo up; ip link add br0 type bridge mcast_snooping 0; ip address add 10.77.0.1/24 dev br0; ip link set br0 up")
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; ip saddr . ip daddr @cut drop; ip saddr . ip daddr @lossy numgen random mod 100 < 15 drop; }};" for hook in ("input", "forward", "output"))
        sh(f"nft 'add table bridge lab {{ set cut {{ type ipv4_addr . ipv4_addr; }}; set lossy {{ type ipv4_addr . ipv4_addr; }}; {chains} }}'")
        for name in self.members + self.machines:
            sh(f"cd {root}; touch {name}.net; unshare --net={name}.net true; ip link add name v{name} type veth peer name eth0 netns ./{name}.net;"
               f"ip link set v{name} master br0 up; nsenter --net={name}.net sh -c 'ip link set lo up; ip address add {self.address[name]}/24 dev eth0; ip link set eth0 up'")
        for machine in self.machines: self.new_disk(machine)

    def boot(self, machines):
        (self.root / "key").write_bytes(os.urandom(32))
        for name in self.members + self.machines[:machines]: self.start(name)

    def now(self): return round(time.monotonic() - self.began, 3)

    def note(self, event, **fields):
        with self.lock: print(json.dumps({"t": self.now(), "event": event, **fields}), file=self.history, flush=True)

    # Processes

    def command(self, name):
        if name in self.machines:
            clocks = ["env", f"LD_PRELOAD={built('skew.cpp', 'skew.so')}", f"SKEW={self.rng.randint(-self.skew, self.skew)}",  # Each start is a boot.
                      "unshare", "--time", "--monotonic", self.rng.choice([5 - int(time.monotonic()), self.rng.randrange(10**7)])]
            cores = ["taskset", "-c", self.rng.choice([*os.sched_getaffinity(0)])] * self.crowded
            role = ["--rack", self.racks[name]] * bool(self.racks[name]) if name in self.racks else ["--coordinate-only"] * (name == "m10" and bool(self.port))
            return [*clocks, *cores, TIDELOCK, "agent", *role, *self.speeds.get(name, []), *self.at, "--name", name, "--dir", self.data(name), "--listen", f"{self.address[name]}:{self.port}"]
        url = f"http://{self.address[name]}"
        return ["etcd", *self.member_options(name), "--listen-client-urls", f"{url}:2379", "--advertise-client-urls", f"{url}:2379",
                "--listen-peer-urls", f"{url}:2380", "--pre-vote", "--heartbeat-interval=50", "--election-timeout=500"]

    def member_options(self, name):
        return ["--name", name, "--data-dir", f"{self.root}/{name}", "--initial-advertise-peer-urls", f"http://{self.address[name]}:2380",
                "--initial-cluster", ",".join(f"{e}=http://{self.address[e]}:2380" for e in self.members)]

    def spawn(self, name, command):
        with open(self.out / f"{name}.log", "a") as log:
            print(f"--- started at {self.now()}", file=log, flush=True)
            return sp.Popen([*["nsenter", f"--net={self.root}/{name}.net"] * (name in self.machines + self.members), *map(str, command)], stdin=sp.DEVNULL,
                            stdout=log, stderr=log, start_new_session=True, cwd=self.root, env=os.environ | {"TIDELOCK_HOST": name})

    def start(self, name):
        if name not in self.processes: self.processes[name] = self.spawn(name, self.command(name))

    def bury(self):
        """Notes each process that has ended by itself, and starts it again."""
        for name, process in list(self.processes.items()):
            if process.poll() is not None and self.processes.pop(name, None):
                self.note("died", name=name, code=process.returncode, said=(self.out / f"{name}.log").read_text(errors="replace")[-400:])
                self.start(name)

    def pids(self, name):
        found, wanted = [], os.stat(self.root / f"{name}.net").st_ino
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError): found += [int(pid)] * (os.stat(f"/proc/{pid}/ns/net").st_ino == wanted)
        return found

    def signal(self, pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                if pid > 1: os.kill(pid, number)

    def freeze(self, *names):
        for _ in range(2): self.signal([pid for name in names for pid in self.pids(name)], signal.SIGSTOP)

    def wake(self, *names): self.signal([pid for name in names for pid in self.pids(name)], signal.SIGCONT)

    def kill(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        self.signal([process.pid for process in processes], signal.SIGKILL)
        until(lambda: not [self.signal([pid], signal.SIGKILL) for name in names for pid in self.pids(name)], 10)
        for process in processes: process.wait()

    # The network

    def cut(self, pairs, how="cut"):
        """Drops what the first of each pair sends to the second, or if "lossy" some of it, and returns what undoes that."""
        def apply():
            elements = ", ".join({f"{self.address[a]} . {self.address[b]}" for kind, cut in self.cuts if kind == how for a, b in cut if a != b})
            sh(f"nft 'flush set bridge lab {how}" + f"; add element bridge lab {how} {{ {elements} }}" * bool(elements) + "'")
        self.cuts.append((how, pairs))
        apply()
        return lambda: (self.cuts.remove((how, pairs)), apply())

    def isolate(self, *names):
        return self.cut([pair for a in names for b in self.address if b not in names for pair in ((a, b), (b, a))])

    # Disks

    def disk(self, machine): return self.root / machine
    def data(self, machine): return self.disk(machine) / "data"
    def mount(self, machine): sh(f"mount -o loop,commit=300,noinit_itable,discard,noauto_da_alloc,data=writeback {self.root}/{machine}.image {self.disk(machine)}")

    def unmount(self, machine):
        assert until(lambda: sp.run(["umount", self.disk(machine)], stderr=sp.DEVNULL).returncode == 0, 30), f"{machine}'s disk stays busy"

    def new_disk(self, machine):
        if self.disk(machine).is_mount(): self.unmount(machine)
        sh(f"cd {self.root}; rm -f {machine}.image; truncate -s {self.disk_size} {machine}.image; mkdir -p {self.disk(machine)};"
           f"mkfs.ext4 -q -m 0 -J size=32 -N 60000 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard {machine}.image")
        self.mount(machine)

    def control(self, machine, request, value=0):
        fd = os.open(self.disk(machine), os.O_RDONLY)
        try: fcntl.ioctl(fd, request, struct.pack("I", value))
        finally: os.close(fd)

    def hang(self, machine, hung):
        if hung != (machine in self.hung): self.control(machine, FREEZE if hung else THAW)
        (self.hung.add if hung else self.hung.discard)(machine)

    def fill(self, machine):
        """Leaves its disk no room, and returns what undoes that."""
        ballast = self.disk(machine) / "ballast"
        sp.run(["fallocate", "-l", "40G", ballast], stderr=sp.DEVNULL)
        return lambda: (ballast.unlink(missing_ok=True), sh(f"sync -f {self.disk(machine)}"))

    def power_off(self, *names):
        """All at one instant. Their disks lose all data that was not synced, and perhaps the names and sizes too."""
        machines = [name for name in names if name in self.machines]
        self.freeze(*names)
        for machine in machines: self.control(machine, SHUTDOWN, self.rng.choice([JOURNAL_ONLY, NO_FLUSH]))
        self.kill(*names)
        for machine in machines: self.unmount(machine), self.mount(machine)

    def back_up(self, machine):
        self.freeze(machine)
        sp.run(f"rm -rf {self.root}/{machine}.old; cp -a {self.data(machine)} {self.root}/{machine}.old", shell=True, stderr=sp.DEVNULL)
        self.wake(machine)

    def restore(self, machine):
        self.new_disk(machine)
        sh(f"mkdir -p {self.data(machine)}; cp -a {self.root}/{machine}.old/. {self.data(machine)}; sync -f {self.disk(machine)}")

    def log_files(self, machine, run="*"):
        """(path, log, epoch, first, shard, k). Only this and the next two know how logs lie on a disk."""
        return [(path, *(int(number or 1) for number in LOG_FILE.fullmatch(path.name).groups()))
                for path in listed(lambda: self.data(machine).glob(f"runs/{run}/logs/*.log"))]

    def record_bytes(self, path, size, k): return (int(slot[1]) if (slot := re.search(r"\.s(\d+)", path.name)) else -(-size // (4 * k)) * 4) + 8

    def holdings(self, run, size):
        """What each disk has of a run: the checksum of each whole frame, and for a shard only whether it has been written."""
        found = []
        for machine in self.machines:
            for path, log, epoch, first, shard, k in self.log_files(machine, run):
                with contextlib.suppress(FileNotFoundError):
                    data, step = path.read_bytes(), self.record_bytes(path, size, k)
                    entry = {"machine": machine, "log": log, "epoch": epoch, "first": first, "shard": shard, "k": k}
                    if k == 1: entry["sums"] = pack(sums(data, size, step))
                    else: entry["count"], entry["holes"] = len(data) // step, [r for r in range(len(data) // step) if data[(r + 1) * step - 8:(r + 1) * step] == bytes(8)]
                    found.append(entry)
        return found

    # etcd

    def etcdctl(self, *words):
        return sp.run(["etcdctl", "--endpoints", f"http://{self.address['e0']}:2379", *map(str, words)], capture_output=True, text=True, timeout=30)

    def reset_etcd(self, snapshot=None):
        self.kill(*self.members)
        for name in self.members:
            shutil.rmtree(self.root / name)
            if snapshot: assert self.etcdctl("snapshot", "restore", snapshot, *self.member_options(name)).returncode == 0


class Folder(World):
    """A cluster that `tidelock run` plays in one folder. The process `run` stands for all of it."""

    def __init__(self, root, out, machines, members, rng, disk_size):
        super().__init__(root, out, machines, members, rng, disk_size)
        self.at, self.run_words = ["--dir", f"{root}/night"], None

    def boot(self, _): pass
    def disk(self, machine): return self.root / "night" / machine
    def data(self, machine): return self.disk(machine)
    def command(self, name): return [TIDELOCK, "run", *self.at, "--machines", len(self.machines), *self.run_words]

    def pids(self, name):
        """All that `run` has started, which its environment gives away."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError): found += [int(pid)] * (b"TIDELOCK_HOST=run\0" in Path(f"/proc/{pid}/environ").read_bytes())
        return found if name == "run" else []
