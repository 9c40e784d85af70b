#!/usr/bin/python3
"""check.py JOBS [STAGE... | failed]: runs the stages of `make check`, some side by side, and prints what each took.

With no stage it runs them all. `failed` runs those that did not pass last time, and of their tests only the ones
that failed. A failure holds up only the stages that need what it should have built. Logs are in build/check."""
import os
import re
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "build/check"

# What runs against the clock has the ordinary priority. The rest gets the cores that it leaves.
TIMED = ()
LOW = ("nice", "-n", "10")
IDLE = ("chrt", "--idle", "0")


@dataclass(frozen=True)
class Stage:
    name: str  # A target of the Makefile.
    priority: tuple[str, ...]
    share_of_jobs: float
    needs: str = ""  # The stage that builds its programs.
    after: tuple[str, ...] = ()  # Stages that it merely waits for, so that they do not crowd the memory or the cores.


# A stage names only stages above it. What runs against the clock has the host to itself, since even a compiler of idle
# priority shares its disk and its physical cores. In between come two queues of compilers, and the simulated tests.
# See journal/testing/a-shorter-ci.md.
SCRIPTS = ("run-scripts",)
HEAVY = ("run-seeds", "run-asan", "run-unit", "build-fuzz", "lint-c++")
STAGES = [
    Stage("build-program", TIMED, 1),
    Stage("run-scripts", TIMED, 1, needs="build-program"),
    Stage("lint-text", LOW, 0),
    Stage("run-seeds", LOW, 1 / 2, needs="build-program", after=SCRIPTS),
    Stage("build-asan", LOW, 3 / 4, after=SCRIPTS),
    Stage("build-unit", IDLE, 3 / 4, needs="build-program", after=SCRIPTS),
    Stage("build-live", IDLE, 3 / 4, needs="build-asan"),
    Stage("build-tsan", IDLE, 3 / 4, after=("build-unit",)),
    Stage("build-fuzz", IDLE, 3 / 4, after=("build-tsan",)),
    Stage("lint-c++", IDLE, 3 / 4, after=("build-live", *SCRIPTS)),
    Stage("run-asan", LOW, 3 / 4, needs="build-asan"),
    Stage("run-unit", LOW, 1 / 4, needs="build-unit"),
    Stage("run-live", TIMED, 1 / 8, needs="build-live", after=HEAVY),
    Stage("run-tsan", TIMED, 1 / 8, needs="build-tsan", after=HEAVY),  # Its crowds pin their threads.
    Stage("run-fuzz", TIMED, 1 / 4, needs="build-fuzz", after=("run-tsan", *HEAVY)),
]


@dataclass(frozen=True)
class Result:
    verdict: str
    began_s: float = 0
    wall_s: float = 0
    cpu_s: float = 0


def tests_of(stage: str) -> list[ElementTree.Element]:
    report = LOGS / f"{stage}.xml"
    return list(ElementTree.parse(report).iter("testcase")) if report.exists() else []


def failed_tests(stage: str) -> list[str]:
    def has_failed(test: ElementTree.Element) -> bool:
        skipped = test.find("skipped")  # CTest puts a test that it could not start under this heading too.
        has_not_started = skipped is not None and not skipped.attrib["message"].startswith("SKIP_")
        return test.get("status") == "fail" or has_not_started
    return [test.attrib["name"] for test in tests_of(stage) if has_failed(test)]


def with_needs(names: set[str]) -> set[str]:
    needs = {stage.needs for stage in STAGES if stage.name in names and stage.needs} - names
    return with_needs(names | needs) if needs else names


class Check:
    def __init__(self, jobs: int, only_failed_tests: bool) -> None:
        self.jobs = jobs
        self.only_failed_tests = only_failed_tests
        self.start = time.monotonic()
        self.results: dict[str, Future[Result]] = {}

    def run_all(self, names: set[str]) -> bool:
        stages = [stage for stage in STAGES if stage.name in names]
        for stage in stages:
            (LOGS / f"{stage.name}.passed").unlink(missing_ok=True)
        with ThreadPoolExecutor(len(STAGES)) as pool:
            for stage in stages:
                self.results[stage.name] = pool.submit(self.run, stage)
        self.summarise()
        return all(each.result().verdict == "passed" for each in self.results.values())

    def run(self, stage: Stage) -> Result:
        wait([self.results[name] for name in (stage.needs, *stage.after) if name in self.results])
        if stage.needs and self.results[stage.needs].result().verdict != "passed":
            return Result("NOT RUN")
        command = [*stage.priority, "make", "-s", stage.name, f"JOBS={max(1, int(self.jobs * stage.share_of_jobs))}"]
        if self.only_failed_tests and (failed := failed_tests(stage.name)):
            command.append("TESTS=^(" + "|".join(re.sub(r"[^\w/:=-]", ".", name) for name in failed) + ")$$")
        (LOGS / f"{stage.name}.xml").unlink(missing_ok=True)
        began = time.monotonic()
        with open(LOGS / f"{stage.name}.log", "w") as log:
            process = subprocess.Popen(command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            _, status, usage = os.wait4(process.pid, 0)
        if status == 0:
            (LOGS / f"{stage.name}.passed").touch()
        verdict = "passed" if status == 0 else "FAILED"
        print(f"{(time.monotonic() - self.start) / 60:5.1f} min  {stage.name} {verdict}", flush=True)
        return Result(verdict, began - self.start, time.monotonic() - began, usage.ru_utime + usage.ru_stime)

    def summarise(self) -> None:
        results = {name: each.result() for name, each in self.results.items()}
        for name, result in results.items():
            if result.verdict == "FAILED":
                lines = (LOGS / f"{name}.log").read_text(errors="replace").splitlines()
                routine = re.compile(r"\[\d+/\d+\] | *Start +\d+: |.* Passed +[\d.]+ sec$")
                print(f"\n===== {name}", *(line for line in lines if not routine.match(line)), sep="\n")
        print(f"\n{'minutes':16}{'began':>7}{'took':>7}{'CPU':>7}{'tests':>7}")
        for name, result in results.items():
            minutes = "".join(f"{seconds / 60:7.1f}" for seconds in (result.began_s, result.wall_s, result.cpu_s))
            print(f"{name:16}{minutes}{result.verdict != 'NOT RUN' and len(tests_of(name)) or '':7}  {result.verdict}")
            for test in failed_tests(name):
                print(f"    {test}")
        passed = sum(result.verdict == "passed" for result in results.values())
        print(f"{passed} of {len(results)} stages passed in {(time.monotonic() - self.start) / 60:.1f} minutes")


def main(jobs: str, *words: str) -> bool:
    known = [stage.name for stage in STAGES]
    only_failed = words == ("failed",)
    names = [name for name in known if not (LOGS / f"{name}.passed").exists()] if only_failed else words or known
    if unknown := set(names) - set(known):
        sys.exit(f"no stage is called {min(unknown)}; there are: {' '.join(known)}")
    LOGS.mkdir(parents=True, exist_ok=True)
    return Check(int(jobs), only_failed).run_all(with_needs(set(names)))


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
