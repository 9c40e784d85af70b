"""One host's part in a measurement: its children, and the etcd through which the hosts keep in step and hand in figures."""
import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request

PATIENCE_S = 120
ASKED_EACH_SECOND = 500  # Of etcd, by all hosts together.
PORTS_FOR_EACH_HOST = 6


class Host(contextlib.ExitStack):
    def __init__(self, options):
        super().__init__()
        self.options, self.hosts, self.me = options, options.hosts, options.me
        self.machines = range(1, len(self.hosts))
        self.pause_s = max(0.2, len(self.hosts) / ASKED_EACH_SECOND)
        self.dir = options.dir / f"{options.name}-{self.me}"
        self.etcd = f"http://{self.hosts[0]}:{self.port(0, 2)}"

    def __enter__(self):
        self.dir.mkdir(parents=True, exist_ok=self.me in getattr(self.options, "victims", []))
        self.callback(shutil.rmtree, self.dir, ignore_errors=True)
        self.options.out.mkdir(parents=True, exist_ok=True)
        if self.me == 0:
            self.start("etcd", ["etcd", "--data-dir", self.dir / "etcd", "--advertise-client-urls", self.etcd,
                                "--listen-client-urls", f"http://0.0.0.0:{self.port(0, 2)}",
                                "--listen-peer-urls", f"http://127.0.0.1:{self.port(0, 3)}"])
            self.post("open", True)
        self.wait_for("open")  # Under this name, so it is not the etcd of the trial before.
        return self

    def port(self, host, which):
        """No two hosts share a number, so a rehearsal can have them all on one."""
        return self.options.port + PORTS_FOR_EACH_HOST * host + which

    def start(self, name, command, **pipes):
        """A child that ends with this host's part, with all of its own children."""
        with open(self.options.out / f"{self.options.name}-{self.me}-{name}.log", "ab") as log:
            child = subprocess.Popen(list(map(str, command)), start_new_session=True, **{"stdout": log, "stderr": log} | pipes)
        self.callback(end_group, child)
        return child

    def post(self, key, value):
        self._insist("put", key, value=encode(json.dumps(value)))

    def wait_for(self, key, patience_s=PATIENCE_S):
        return json.loads(base64.b64decode(self._insist("range", key, wanted="kvs", patience_s=patience_s)["kvs"][0]["value"]))

    def _insist(self, verb, key, wanted="header", patience_s=PATIENCE_S, **fields):
        body = json.dumps({"key": encode(f"campaign/{self.options.name}/{key}"), **fields}).encode()
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            try:
                with urllib.request.urlopen(f"{self.etcd}/v3/kv/{verb}", body, timeout=5) as reply:
                    if wanted in (answer := json.load(reply)):
                        return answer
            except OSError as error:
                if key != "open" and isinstance(getattr(error, "reason", None), ConnectionRefusedError):
                    break  # The first host has ended.
            time.sleep(self.pause_s if self.me else 0.2)
        raise SystemExit(f"gave up on '{key}' at {self.etcd}")

    def save(self, result):
        (self.options.out / f"{self.options.name}.json").write_text(json.dumps(result))


def encode(text):
    return base64.b64encode(text.encode()).decode()


def end_group(child):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    child.wait()


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))
