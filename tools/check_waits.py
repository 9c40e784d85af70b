#!/usr/bin/python3
"""check_waits.py [--write]: keeps out of the test scripts the two habits that make them fail at random.

A script may neither drop the result of `until`, nor sleep for a second or more outside a loop: a set-up is made or
observed. tests/older-waits.txt counts those that are left, and --write lowers its counts."""
import ast
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
OLDER = ROOT / "tests/older-waits.txt"


def suspects(node: ast.AST, is_in_loop: bool = False) -> Iterator[int]:
    """Their lines."""
    match node:
        case ast.Expr(ast.Call(ast.Name("until"))):
            yield node.lineno
        case ast.Call(ast.Attribute(ast.Name("time"), "sleep"), [ast.Constant(int() | float() as seconds)]):
            if seconds >= 1 and not is_in_loop:
                yield node.lineno
    for child in ast.iter_child_nodes(node):
        yield from suspects(child, is_in_loop or isinstance(node, ast.While | ast.For))


def main(*options: str) -> bool:
    scripts = sorted([*ROOT.glob("tests/system/**/*.py"), *ROOT.glob("radio/tests/system/**/*.py")])
    found = {str(script.relative_to(ROOT)): list(suspects(ast.parse(script.read_text()))) for script in scripts}
    allowed = {name: int(count) for count, name in map(str.split, OLDER.read_text().splitlines())}
    if "--write" in options:
        left = {name: min(len(lines), allowed.get(name, 0)) for name, lines in found.items()}
        OLDER.write_text("".join(f"{count} {name}\n" for name, count in left.items() if count))
    new = {name: lines for name, lines in found.items() if len(lines) > allowed.get(name, 0)}
    for name, lines in new.items():
        print(f"{name}: sleeps, or drops the result of a wait, at lines {lines}; only {allowed.get(name, 0)} are older")
    return not new


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
