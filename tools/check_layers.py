#!/usr/bin/env python3
"""Checks that each folder includes only those above it, and that only the last three know the operating system.

Also that no two headers define one type: the linker would mix up their functions without a word.
"""
import re
import sys
from pathlib import Path

LAYERS = "core graph clock link log checkpoint node cluster coordinator agent client watch archive radio linux cli ms".split()
# The same rule holds among the folders inside these two.
SUBLAYERS = {"linux": "os keys disk network etcd graph host cluster".split(),
             "cli": "common graph cluster archive radio observe".split()}
MAY_USE_THE_SYSTEM = {"linux", "cli", "ms"}
# Any header that ends in .h or has a folder is taken for the system's, unless it is one of these.
STAGE_LIBRARIES = ("tidelock/", "immintrin.h")
PURE_LIBRARIES = (*STAGE_LIBRARIES, "boost/graph/", "fmt/", "isa-l/", "msgpack", "nlohmann/", "openssl/", "spdlog/", "toml++/",
                  "zstd.h")
STANDARD_BUT_SYSTEM = {"csignal", "filesystem", "fstream", "future", "iostream", "thread"}


def is_system(header, libraries):
    return header in STANDARD_BUT_SYSTEM or (re.search("[./]", header) and not header.startswith(libraries))


def place(parts):
    """Where a file of src/ stands in the order. One that is beside a layer's folders comes before them."""
    inner = SUBLAYERS.get(parts[0], [])
    return LAYERS.index(parts[0]), inner.index(parts[1]) if parts[1] in inner else -1


def objection(path, header, quoted):
    """What is wrong with `path` including `header`, if anything."""
    folder = header.split("/")[0]
    if path.parts[0] != "src":
        if quoted:
            return folder in (*LAYERS, "..") and "a stage sees only include/ and its own folder"
        return is_system(header, STAGE_LIBRARIES) and "a stage depends on nothing but its inputs"
    layer = path.parts[1]
    if layer not in LAYERS or (len(path.parts) > 3 and path.parts[2] not in SUBLAYERS.get(layer, [])):
        return f"{path.parent} is not among the layers in tools/check_layers.py"
    if quoted:
        below = folder == ".." or (folder in LAYERS and place(header.split("/")) > place(path.parts[1:]))
        return below and f"{path.parent} may use only the folders above it"
    return layer not in MAY_USE_THE_SYSTEM and is_system(header, PURE_LIBRARIES) and "protocols are handed the system"


def types_in(header):
    """The full names of the classes that a header defines outside any other."""
    namespace = ""
    for line in header.read_text().splitlines():
        if opened := re.match(r"namespace ([\w:]+) \{", line):
            namespace = opened[1]
        elif defined := re.match(r"(?:class|struct|enum class) (\w+)(?: final)?(?: : .*)? \{", line):
            yield f"{namespace}::{defined[1]}"


def main():
    root = Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).resolve().parent.parent
    problems, homes = [], {}
    for file in sorted(file for top in ("include", "stages", "src") for file in (root / top).rglob("*.[ch]pp")):
        path = file.relative_to(root)
        for name in types_in(file) if file.suffix == ".hpp" else ():
            if homes.setdefault(name, path) != path:
                problems.append(f"{path}: defines {name}, and so does {homes[name]}")
        for number, line in enumerate(file.read_text().splitlines(), start=1):
            include = re.match(r'\s*#\s*include\s*([<"])([^>"]+)', line)
            if include and (root / "stages" / include[2]).is_file():
                continue  # Stages are above every layer, and stages/radio shares its name with one.
            if include and (reason := objection(path, include[2], include[1] == '"')):
                problems.append(f"{path}:{number}: includes {include[2]}, but {reason}")
    sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    main()
