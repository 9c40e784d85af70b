"""A recording named sky, and graphs that follow it."""
import random
from typing import Any

from .processes import Lab, need, until
from .steps import status

FRAME = 16
RECORDING = f'defaults = {{ frame = {FRAME} }}\nnode = [{{ name = "dish", stage = "input" }}]\n'
NOISE = random.Random(1).randbytes(100_000 * FRAME)


def frames(first: int, end: int) -> bytes:
    return NOISE[first * FRAME:end * FRAME]


def two_paths(bound: int) -> str:
    """Below 104, the bound decides where `slow` is at a cut."""
    return f"""defaults = {{ frame = {FRAME} }}
node = [{{ name = "dish", stage = "input" }}, {{ name = "slow", stage = "mix", params = {{ seed = 1 }} }},
        {{ name = "sum", stage = "mix", params = {{ seed = 2 }} }}]
link = [{{ from = "dish", to = "slow", delay = 104, bound = 200 }}, {{ from = "dish", to = "sum" }},
        {{ from = "slow", to = "sum", bound = {bound} }}]
output = [{{ name = "out", from = "sum" }}]
"""


class GuestLab(Lab):
    fed = 0

    def must(self, *words: Any, **options: Any) -> bytes:
        done = self(*words, **options)
        assert done.returncode == 0, (words, done.stdout[-300:], done.stderr)
        return bytes(done.stdout)

    def file(self, name: str, text: str) -> str:
        (self.root / f"{name}.toml").write_text(f"name = '{name}'\n{text}")
        return str(self.root / f"{name}.toml")

    def record(self, *options: Any) -> None:
        self.must("submit", self.file("sky", RECORDING), *options)

    def follow(self, name: str, *options: Any, bound: int = 64) -> None:
        self.must("submit", self.file(name, two_paths(bound)), "--feeds-of", "sky", "--checkpoint-every", 100, *options)

    def feed_to(self, end: int, *guests: str) -> None:
        self.must("feed", "--run", "sky", "dish", "--from", self.fed, input=frames(self.fed, end))
        self.fed = end
        for guest in guests:
            self.must("read", "--run", guest, "out", "--follow", "--from", end - 1, "--to", end)

    def trim_past(self, end: int, *guests: str, run: str = "sky", logs: str = "inputs") -> None:
        def has_passed() -> bool:
            self.feed_to(self.fed + 200, *guests)
            return bool(status(self, run)[logs][0]["first"] > end)
        need(until(has_passed, 60), "nothing is trimmed")

    def pin(self, run: str, name: str, first: int, end: int) -> Any:
        return self("pin", "--run", run, "--name", name, "--from", first, "--to", end)

    def pins(self, run: str) -> list[str]:
        return [pin["name"] for pin in status(self, run)["pins"]]

    def has_input(self, first: int, end: int) -> bool:
        done = self("read", "--run", "sky", "--feed", "dish", "--from", first, "--to", end)
        return bool(done.stdout == frames(first, end))

    def audits(self, run: str, *span: Any) -> bool:
        return self.must("audit", "--run", run, *span, timeout=120).startswith(b"identical")
