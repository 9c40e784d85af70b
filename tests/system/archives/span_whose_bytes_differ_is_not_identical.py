#!/usr/bin/env python3
"""docs/archive.md: `identical` means that "every output has the SHA-256 of what the observation saved". For a span, `audit FOLDER` says
`identical`, and exits 0, although every frame has other bytes, if the stage ends each frame with its CRC-32C, as a packetiser does, with the
processor's own instruction. Such frames all have the same CRC-32C, so the per-round checksums and the fingerprints are blind to them: not once
in 2^32, but always. A block of 64-byte frames has 16,384 rounds, so a short span seldom has a whole one. Needs c++.

Steps: run and export; audit a span with a --plugin whose gain is another; audit the whole archive with it, for comparison."""
# Bug: 236
import sys
sys.dont_write_bytecode = True
from support.lab import *

SOURCE = r'''#include <nmmintrin.h>
#include <tidelock/stage.hpp>
struct Pack : tidelock::Stage {
  explicit Pack(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    const auto in = step.inputs[0].as<std::uint32_t>();
    const auto out = step.ports[0].as<std::uint32_t>();
    std::uint32_t crc = ~0U;
    for (std::size_t i = 0; i + 1 < out.size(); ++i) crc = _mm_crc32_u32(crc, out[i] = in[i] * GAIN);
    out.back() = ~crc;
  }
};
TIDELOCK_PLUGIN({.name = "pack", .inputs = {1, 1}, .ports = {1, 1}, .make = tidelock::make<Pack>})
'''
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); (c.root / "pack.cpp").write_text(SOURCE); (c.root / "new").mkdir()
    include = [f"-I{folder / 'include'}" for folder in (Path.cwd(), Path(T).parents[1])]
    for gain, file in ((3, "pack.so"), (5, "new/pack.so")):
        need(sp.run(["c++", "-std=c++20", "-O1", "-msse4.2", "-shared", "-fPIC", *include, f"-DGAIN={gain}", c.root / "pack.cpp", "-o", c.root / file]).returncode == 0, "c++")
    c.graph.write_text('plugins = ["pack.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"pack"').replace(f"frame = {F}", "frame = 64"))
    need(c.run("--rounds", 40000, "--synthetic", 1, "--rate", "max", wait=False).wait(60) == 0, "run")
    need(c("export", c.root / "archive").returncode == 0, "export")
    other = ["--plugin", c.root / "new/pack.so"]; span = ["--from", 21000, "--to", 25000]
    in_place = c("audit", *other, *span); need(in_place.stdout.startswith(b"different"), in_place.stderr)
    whole = tl("audit", c.root / "archive", *other); part = tl("audit", c.root / "archive", *other, *span)
    for what, r in (("the span, in place", in_place), ("the whole archive", whole), ("the span, from the archive", part)):
        print(f"{what}: exit {r.returncode}: {r.stdout.decode().splitlines()[0]}")
    results = [part, tl("replay", c.root / "archive", *other, *span), tl("audit", c.root / "archive", *other, "--to", 100)]
    bad = any(r.returncode != 1 or not r.stdout.startswith(b"different") for r in results)

    # An archive from before there was a digest for each round.
    archive = c.root / "archive"; manifest = json.loads((archive / "manifest.json").read_text())
    for kind in ("files", "series"): manifest[kind] = {path: entry for path, entry in manifest[kind].items() if ".digests" not in path}
    for file in list(archive.rglob("*.digests*")): file.unlink()
    (archive / "manifest.json").write_text(json.dumps(manifest))
    need(sp.run("sha256sum manifest.json > manifest.json.sha256 && openssl pkeyutl -sign -rawin -inkey ../config/tidelock/signing.pem "
                "-in manifest.json -out manifest.json.sig", shell=True, cwd=archive).returncode == 0, "signing")
    for verb, words in (("audit", span), ("replay", span), ("audit", ["--from", 11000, "--to", 35000]), ("audit", ["--to", 100])):
        own, changed = tl(verb, archive, *words), tl(verb, archive, *other, *words); print("with no digests,", verb, *words, own.stdout, changed.stdout)
        bad |= (own.returncode, changed.returncode) != (0, 1)
    sys.exit(int(bad))
