# A stage in Python is a plugin that carries its text

Astronomers write searches in numpy, and a stage had to be C++.

| option | why not |
|---|---|
| A built-in stage that imports a module by name. | Every node would load Python, and the code would be neither hashed nor archived: an edit would change a run. |
| A Python process beside the node, behind a pipe. | A second process to watch, and two more copies and wakes in each round. Not built. |
| **Chosen:** `build_plugin` writes a C++ plugin around the file's text. | It takes a compiler, and [a second or two](#the-compiler-was-the-slowest-part). |

The runtime did not change. The plugin's stages and parameters are fixed when it is built, so `check`, `submit` and readers never start Python.
It links libpython openly. To load that only when a node starts would have spared `export --without-library`, by hiding from the archive that it is not whole.

**State** is every attribute, in numpy's own format. Pickle would take anything, but its bytes are not the same for equal values, and audits compare them. [Its layout and sharing come back too](python-state-is-exact.md).
**Inputs are copied.** A view of the ring is free, but `self.last = inputs[0]` would then change behind the stage's back, and only in runs with no restore.

Rounds for each second of CPU, by `tidelock reference --synthetic 1`, three runs each on a busy host. The smoother is that of docs/python.md, from int16.

| stage, frame | first build | with both changes below |
|---|---|---|
| none, 4 KB | 114,000, 108,000, 114,000 | 146,000, 131,000, 135,000 |
| smoother, 4 KB | 65,000, 63,000, 66,000 | 72,000, 70,000, 70,000 |
| smoother, 1 MB | 142, 140, 139 | 622, 691, 666 |

Ports are now read in place, and not through `tobytes`; and malloc keeps large blocks, so the kernel does not clear them in every round. They were not timed apart.

## The compiler was the slowest part

In a profile of `radio/bench/features.py --size small`, the compiler had 28% of all samples, more than any other program. Most of that was for the Python stage, and an astronomer pays it at every edit.
CPU seconds of `python3 -m tidelock pulse_finder.py`, on an overloaded host:

| option | seconds | |
|---|---|---|
| all in a header, `-O3` | 3.0 | |
| the same with `-O1`, `-O0`, `-Og` | 2.9, 2.9, 2.1 | One run each. We had guessed that the optimiser was to blame, but it is only a part. |
| keep the plugin if its text is unchanged | | No help after an edit, and a stale plugin is a risk. Not built. |
| **Chosen:** the host is a static library of the package, and the rest gets `-Og` | 2.1, 2.2, 2.0, in turn with 4.8, 2.6, 4.4 for the first | A round runs the library's code, which is optimised as the program is. |

What is left is `stage.hpp` and the list of stages. A table in C would spare that, but `make` is a bare function pointer, so it would limit the stages in a file.

In that table the next gap is a small `replay`: 1.4 s, of which 0.8 pass before its graph starts. That was not traced.
