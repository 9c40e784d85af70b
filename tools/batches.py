#!/usr/bin/python3
"""Treats several C++ files as one, so that the headers and templates which they share are dealt with once.

    batches.py group FILE...         prints the batches, one to a line, for CMake's unity builds
    batches.py compile COMMAND...    runs a compiler, as its launcher
    batches.py tidy JOBS FILE...     runs clang-tidy

Files that declare the same name are kept apart. That is judged from their text, and may be wrong, so a batch that
fails is halved, and only a single file's failure counts. See journal/testing/a-shorter-ci.md."""
import functools
import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
INCLUDE_FOLDERS = [ROOT / name
                   for name in ("include", "src", "sim", "tests", "tests/fuzz", "stages", "", "build/include")]
MOST_FILES = 10
INCLUDE = re.compile(r'^#include "(.+)"', re.M)
# These reach the next file. The kernel's header for TCP cannot stand beside the C library's.
DIRECTIVE = re.compile(r"^(?:using namespace (?!std::)|#define |#pragma |#include <linux/tcp).*", re.M)
# The sources are formatted, so what is declared in a namespace begins a line.
TYPE = re.compile(r"^(?:struct|class|union|enum(?: class)?|concept|using(?= \w+ =)) (\w+)", re.M)
VALUE = re.compile(r"^(?!namespace|using|struct|class|enum|template)[a-zA-Z[][^\n(={]*?[ &*](\w+)(?: =|[({[;])", re.M)


@functools.cache
def declared(file: Path) -> frozenset[str]:
    text = file.read_text()
    return frozenset(TYPE.findall(text) + VALUE.findall(text))


@functools.cache
def included(file: Path) -> list[Path]:
    places = ([folder / name for folder in (file.parent, *INCLUDE_FOLDERS) if (folder / name).is_file()]
              for name in INCLUDE.findall(file.read_text()))
    return [found[0].resolve() for found in places if found]


@functools.cache
def seen_by(file: Path) -> frozenset[Path]:
    seen, waiting = set(), [file]
    while waiting:
        if (each := waiting.pop()) not in seen:
            seen.add(each)
            waiting += included(each)
    return frozenset(seen)


def intrudes(one: Path, other: Path) -> bool:
    """Whether a name that is private to one file, or to its tests' headers, means something else in the other."""
    private = [file for file in seen_by(one) - seen_by(other) if file == one or "tests" in file.parts]
    names = frozenset().union(*map(declared, private))
    return any(names & declared(file) for file in seen_by(other) - seen_by(one))


def group(files: list[Path]) -> list[list[Path]]:
    by_directives: dict[frozenset[str], list[list[Path]]] = {}
    for file in sorted(files):
        directives = frozenset(DIRECTIVE.findall(file.read_text()))
        batches = by_directives.setdefault(directives, [])
        for batch in batches:
            if len(batch) < MOST_FILES and not any(intrudes(file, other) or intrudes(other, file) for other in batch):
                batch.append(file)
                break
        else:
            batches.append([file])
    return [batch for batches in by_directives.values() for batch in batches]


def halves(files: list[Path]) -> tuple[list[Path], list[Path]]:
    return files[:len(files) // 2], files[len(files) // 2:]


def compile_batch(command: list[str]) -> bool:
    def value(option: str) -> str:
        return command[command.index(option) + 1]

    source = Path(value("-c"))
    files = [Path(name) for name in INCLUDE.findall(source.read_text())] if source.parent.name == "Unity" else []
    if len(files) < 2:
        return subprocess.run(command).returncode == 0
    tried = subprocess.run([*command, "-Wfatal-errors"], capture_output=True, text=True)
    if tried.returncode == 0:
        return True
    print("Halving a batch:", *re.findall(r".*error.*", tried.stderr)[:1])
    parts = []
    for number, half in enumerate(halves(files)):
        part = source.with_suffix(f".{number}.cxx")
        part.write_text("".join(f'#include "{file}"\n' for file in half))
        changed = {"-c": str(part), "-o": f"{part}.o", "-MF": f"{part}.d"}
        if not compile_batch([changed.get(before, word) for before, word in zip(["", *command], command)]):
            return False
        parts.append(part)
    Path(value("-MF")).write_text("".join(Path(f"{part}.d").read_text() for part in parts))
    return subprocess.run(["ld", "-r", "-o", value("-o"), *(f"{part}.o" for part in parts)]).returncode == 0


def text_to_join(file: Path) -> str:
    def in_full(line: re.Match[str]) -> str:
        beside = file.parent / line[1]
        return f'#include "{beside}"' if beside.is_file() else line[0]
    return INCLUDE.sub(in_full, file.read_text())


def tidy_batch(files: list[Path], flags: tuple[str, ...]) -> bool:
    command = ["clang-tidy", "--quiet", f"--config-file={ROOT}/.clang-tidy", "--extra-arg=-w",
               "--extra-arg=-fno-caret-diagnostics", *(f"--extra-arg=-I{folder}" for folder in INCLUDE_FOLDERS)]
    if len(files) == 1:
        return subprocess.run([*command, "-p", str(ROOT / "build"), str(files[0])]).returncode == 0
    # They are joined, and not included, because some checks look only at the main file.
    with tempfile.NamedTemporaryFile("w", suffix=".cpp") as joined:
        joined.write("".join(map(text_to_join, files)))
        joined.flush()
        if subprocess.run([*command, joined.name, "--", *flags], capture_output=True).returncode == 0:
            return True
    print("Halving the batch of", files[0], flush=True)
    return all([tidy_batch(half, flags) for half in halves(files)])


def tidy(jobs: int, files: list[Path]) -> bool:
    commands = {Path(entry["file"]).resolve(): shlex.split(entry["command"])
                for entry in json.loads((ROOT / "build/compile_commands.json").read_text())}
    by_flags: dict[tuple[str, ...], list[Path]] = {}
    alone = []
    for file in files:
        # Fuzzers are in no target of build/. And another file could hide that a using-declaration is unused.
        if file not in commands or re.search(r"^ *using [\w:]+;", file.read_text(), re.M):
            alone.append(file)
        else:
            by_flags.setdefault(tuple(commands[file][1:commands[file].index("-o")]), []).append(file)
    work = [(batch, flags) for flags, alike in by_flags.items() for batch in group(alike)]
    work += [([file], ()) for file in alone]
    work.sort(key=lambda each: -len(each[0]))
    with ThreadPoolExecutor(jobs) as pool:
        return all(list(pool.map(lambda each: tidy_batch(*each), work)))


def main(verb: str, *words: str) -> bool:
    if verb == "compile":
        return compile_batch(list(words))
    if verb == "tidy":
        return tidy(int(words[0]), [Path(word).resolve() for word in words[1:]])
    given = {Path(word).resolve(): word for word in words}
    for batch in group(list(given)):
        print(*(given[file] for file in batch), sep="|")
    return True


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
