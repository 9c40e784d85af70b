#!/usr/bin/env python3
"""--retain N keeps "the latest N rounds", --rounds N ends "once every output has saved this many", and `feed --from R` sends "rounds R, R+1, ...".
With a leading zero, as from printf %06d or from the name of an archive's piece, those numbers are silently taken for octal, while `read --from`,
`audit` and `export` take the same text for decimal. So --retain 010000 deletes all but 4,096 rounds, and --rounds 010000 exits 0 after 4,096."""
# Bug: 239
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); bad = False
    r = c("submit", c.graph, "--name", "a", "--rounds", "010000", "--synthetic", 1, "--rate", "max")
    if r.returncode != 2:
        rounds = len(c("read", "out", "--follow", "--to", "010000").stdout) // F; bad |= rounds != 10000; print(f"--rounds 010000: {rounds} rounds")
    r = c("submit", c.graph, "--name", "b", "--retain", "010000", "--rate", "max")
    if r.returncode != 2:
        for i in range(3): c("feed", "dish", "--from", 3000 * i, input=os.urandom(3000 * F)); time.sleep(1.5)
        until(lambda: c.status()["inputs"][0]["first"] > 0, 8); feed = c("read", "--feed", "dish"); bad |= len(feed.stdout) != 9000 * F
        print(f"--retain 010000, after 9000 rounds: read --feed exits {feed.returncode}: {feed.stderr.decode().strip()}")
    for words, rounds in ((["--rounds", "010"], 10), (["--rounds", "09"], 9), (["--rounds", "0x10"], 0), (["--rounds", 1, "--synthetic", "-1"], 0)):
        r = tl("reference", c.graph, "--output", "out", *words, *["--synthetic", 1] * (len(words) == 2)); print("reference", *words, "exits", r.returncode)
        bad |= (r.returncode, len(r.stdout)) != (0 if rounds else 2, rounds * F)
    seeded = lambda seed: tl("reference", c.graph, "--output", "out", "--rounds", 100, "--synthetic", seed).stdout
    bad |= seeded("010") != seeded("10")
    sys.exit(int(bad))
