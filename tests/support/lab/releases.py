"""Agents as systemd runs them, on ports that outlast them, and a next release that needs no second build."""
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from .processes import Lab, T, need, port, until

MARK = b"tidelock wire: \0"


class ReleaseLab(Lab):
    program = Path(T)  # For its commands.

    def begin(self, machines: int) -> None:
        self.cluster(0)
        self.machines = [f"m{i}" for i in range(machines)]
        self.ports = {name: port() for name in self.machines}  # For a digitiser.
        self.addresses = {name: f"127.0.0.1:{port()}" for name in self.machines}
        for name in self.machines:
            self.restart(name)

    def next_release(self) -> Path:
        code = bytearray(Path(T).read_bytes())
        need(code.count(MARK) == 1, "the program does not have its wire version just once")
        code[code.index(MARK) + len(MARK)] += 1
        (path := self.root / "next" / "tidelock").parent.mkdir()
        path.write_bytes(code)
        shutil.copymode(T, path)
        return path

    def restart(self, name: str, program: Path | None = None, key: Path | None = None) -> None:
        """The receivers' service is left alone if it runs."""
        if name in self.procs:
            self.procs[name].terminate()
            self.procs[name].wait()
        self.start(name, [program or self.program, "agent", "--etcd", self.url, "--key", key or self.at[-1],
                          "--name", name, "--dir", self.root / name, "--listen", self.addresses[name],
                          "--no-receivers"])
        if f"{name}-receivers" not in self.procs:
            self.restart_receivers(name)

    def restart_receivers(self, name: str) -> None:
        if service := self.procs.get(f"{name}-receivers"):
            service.terminate()
            service.wait()
        self.start(f"{name}-receivers",
                   ["env", f"PORT={self.ports[name]}", self.program, "receivers", "--dir", self.root / name])

    def switch_off(self, name: str) -> list[str]:
        """Gives the others."""
        self.kill(name)
        self.kill(f"{name}-receivers")
        need(until(lambda: f"machine {name} is down" in (self.status() or {}).get("problems", []), 60), "not missed")
        return [other for other in self.machines if other != name]

    def __call__(self, *words: Any, input: bytes = b"", timeout: float = 120) -> Any:
        return subprocess.run([self.program, *map(str, words), *self.at], input=input, capture_output=True,
                              timeout=timeout)

    def status(self, *run: str) -> Any:
        done = self("status", "--json", *(["--run", *run] if run else []))
        return json.loads(done.stdout) if done.returncode == 0 else None

    def await_log(self, name: str, text: str) -> None:
        log = self.root / f"{name}.log"
        assert until(lambda: text in log.read_text(), 90), f"{name} did not say {text}: {log.read_text()[-1000:]}"
