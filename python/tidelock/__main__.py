"""Builds a plugin from a shell, and prints its path."""
import argparse
import sys

from . import BadInput, Failure, build_plugin

parser = argparse.ArgumentParser(prog="python3 -m tidelock", description=__doc__)
parser.add_argument("source", help="a file of stages, in Python or C++, or a packet format")
parser.add_argument("flags", nargs=argparse.REMAINDER, help="for the compiler")
arguments = parser.parse_args()
try:
    print(build_plugin(arguments.source, *arguments.flags))
except (BadInput, Failure, OSError) as error:
    print(error, file=sys.stderr)
    sys.exit(1 if isinstance(error, Failure) else 2)
