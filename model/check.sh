#!/usr/bin/env bash
# Explores every state of the log's model.
#   check.sh holds [-DSWITCH...]      passes if no promise can be broken
#   check.sh PROMISE [-DSWITCH...]    passes if that promise is broken, and prints the last steps that led there
set -euo pipefail
expected=$1
shift

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cp "$(dirname "$0")"/*.pml "$scratch"
cd "$scratch"

spin "$@" -a log.pml
# A broken promise is found in less time than the optimiser takes.
[[ $expected == holds ]] && level=2 || level=0
# Every step touches shared state, so partial order reduction would only cost time.
gcc -O$level -w -DSAFETY -DNOREDUCE -DMEMLIM="${MEMORY_MB:-2000}" -o pan pan.c
./pan -m100000 -w22 -n | tee result

if [[ $expected == holds ]]; then
  # A search cut short by depth or memory also reports no errors.
  grep -q 'errors: 0' result && ! grep -qE 'too small|not completed' result
else
  grep -q "assertion violated $expected " result
  spin "$@" -t -p log.pml | grep -E 'proc +[0-9]+ ' | tail -n 200
fi
