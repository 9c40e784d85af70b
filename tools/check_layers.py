#!/usr/bin/env python3
"""Checks that each folder includes only those above it, and that only the last two know the operating system.

Also that no two headers define one type: the linker would mix up their functions without a word.
"""
import re
import sys
from pathlib import Path

LAYERS = "core graph clock link log checkpoint node cluster coordinator agent client watch archive linux cli".split()
# The same rule holds among the folders inside these.
SUBLAYERS = {"coordinator": "health facts feeds logs checkpoints nodes runs recovery status".split(),
             "agent": "session folder snapshots sources cell".split(),
             "linux": "os keys disk network etcd graph streams host cluster archive".split(),
             "cli": "common graph cluster archive observe".split()}
JOINED_UP_LAST = {"coordinator", "agent"}  # The files beside their folders put those together.
MAY_USE_THE_SYSTEM = {"linux", "cli"}
# The folders of radio/ keep to an order too. Its stages are like any others, and the rest stand on the runtime.
RADIO_LAYERS = "stages correlator vdif packets cli ms python".split()
RADIO_MAY_USE_THE_SYSTEM = {"cli", "ms", "python"}
RADIO_ENTRY = ("src/graph/catalog.cpp", "radio/stages/radio.hpp")  # The runtime's one include of radio/.
# Any header that ends in .h or has a folder is taken for the system's, unless it is one of these.
STAGE_LIBRARIES = ("tidelock/", "immintrin.h")
PURE_LIBRARIES = (*STAGE_LIBRARIES, "boost/graph/", "erfa", "fmt/", "isa-l/", "msgpack", "nlohmann/", "openssl/", "spdlog/", "toml++/",
                  "zstd.h", "boost/algorithm/string/", "boost/tokenizer.hpp")
STANDARD_BUT_SYSTEM = {"csignal", "filesystem", "fstream", "future", "iostream", "thread"}


def is_system(header, libraries):
    return header in STANDARD_BUT_SYSTEM or (re.search("[./]", header) and not header.startswith(libraries))


def place(parts):
    """Where a file of src/ stands in the order. One that is beside a layer's folders comes before or after them all."""
    inner = SUBLAYERS.get(parts[0], [])
    beside = len(inner) if parts[0] in JOINED_UP_LAST else -1
    return LAYERS.index(parts[0]), inner.index(parts[1]) if parts[1] in inner else beside


def objection_in_radio(path, header, quoted):
    layer, (folder, *rest) = path.parts[1], header.split("/")
    if layer not in RADIO_LAYERS:
        return f"{path.parent} is not among the layers in tools/check_layers.py"
    if quoted and folder == "radio":
        return rest[0] not in RADIO_LAYERS[:RADIO_LAYERS.index(layer) + 1] and f"{path.parent} may use only the folders above it"
    if layer == "stages":
        return objection(Path(*path.parts[1:]), header, quoted)
    uses_system = folder in MAY_USE_THE_SYSTEM if quoted else is_system(header, PURE_LIBRARIES)
    return layer not in RADIO_MAY_USE_THE_SYSTEM and uses_system and f"{path.parent} is handed the system"


def objection(path, header, quoted):
    """What is wrong with `path` including `header`, if anything."""
    folder = header.split("/")[0]
    if path.parts[0] == "radio":
        return objection_in_radio(path, header, quoted)
    if quoted and folder == "radio":
        return (str(path), header) != RADIO_ENTRY and "the runtime must build without radio/"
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
    for file in sorted(file for top in ("include", "stages", "src", "radio") for file in (root / top).rglob("*.[ch]pp")):
        path = file.relative_to(root)
        if path.parts[:2] in (("radio", "tests"), ("radio", "bench"), ("radio", "examples")):
            continue
        for name in types_in(file) if file.suffix == ".hpp" else ():
            if homes.setdefault(name, path) != path:
                problems.append(f"{path}: defines {name}, and so does {homes[name]}")
        for number, line in enumerate(file.read_text().splitlines(), start=1):
            include = re.match(r'\s*#\s*include\s*([<"])([^>"]+)', line)
            if include and (root / "stages" / include[2]).is_file():
                continue  # Stages are above every layer.
            if include and (reason := objection(path, include[2], include[1] == '"')):
                problems.append(f"{path}:{number}: includes {include[2]}, but {reason}")
    sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    main()
