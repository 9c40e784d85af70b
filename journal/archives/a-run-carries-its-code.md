# A run carries its code

**The problem.** An archive held its plugins, but knew the built-in stages only by a hash of their sources. After any edit to them, even to a comment, `audit` refused it.
The user audits years later, so every archive would have been in that state.

| option | what is wrong with it | built |
|---|---|---|
| Keep every released version of each stage in the program | It grows for ever, and holds only if nobody forgets to copy a stage before editing it. | no |
| Put the sources in the archive, and compile them to audit | It needs a compiler, and a later one need not give the same bits. | no |
| Put the whole program in the archive | It needs a dozen libraries of exactly its own versions, and cannot join a later cluster. | no |
| `export` adds its own built-in stages, as a plugin | Those are the exporter's, and not the ones that made the run. It goes wrong after an upgrade, which is when it matters. | no |
| The graph carries them from `submit` on, like any plugin | Each graph in etcd grows, by 51 KB for the reference stages and 199 KB for the radio's. | yes |

The last gives more than archives. A run that is resumed after an upgrade goes on with its own code, and so does an audit on the cluster, and a run that was imported.

**One set of objects, linked twice** (`cmake/stage_code.cmake`): into the program, and into a stripped plugin whose bytes the program holds. A node loads the plugin only if its hash is
not the program's own. So in the usual case nothing changes in a round, and nodes that share a core still share its pages. The radio plugin takes nothing from libm but `sqrt`, which is exact,
so a later system cannot change its bits that way.

**What it commits us to.** `stage.hpp`, the graph file, the cuts and the bundles are now formats that must stay readable. `tests/support/kept` enforces that with two archives. An archive of today's
stages would pass even if its code were ignored, so one of the two was made with a `mix` that no release has. Only its own code audits it.

**What it does not give.** The code is for x86-64 Linux. On another processor, `--other-code` runs that program's stages and says so.
