# The Python client

The package has to read 20,000 rounds/s of 4 KB and must not repeat the protocol, so it wraps the C++ clients.
Those are driven by an event loop, and somebody has to run it.

**The calling thread runs the loop**, with the GIL released, and each reader or feed has a loop of its own. A background
thread would prefetch while Python computes, but needs a queue, a bound for it, and errors carried across. It was not
built, because the simple way is already ten times what is needed. The price is that nothing happens between calls, so
`write` must wait for its acknowledgement: frames left in a queue would never be sent, and a script that then waited for
their output would hang.

`bench/python.py`: 200,000 rounds of 4 KB, three machines on one host, every byte compared in numpy. Three runs, on 32
shared cores with a load of 100 to 130:

| | rounds/s | Python's share of a core |
|---|---|---|
| following a run scheduled at 20,000 | 20,136 to 20,240 (the run had a small head start) | 13 to 14% |
| reading what is saved, from the page cache | 172,000 to 210,000 | 64 to 71% |
| feeding, until acknowledged | 71,000 to 88,000 | 19 to 24% |

**Graphs become TOML** and go through the one parser, so that Python has no rules of its own to drift.

**What went wrong.** With pybind11's GIL guards, a script that ended while a daemon thread followed an output aborted,
4 times out of 4. Python ends such a thread by unwinding it when it next asks for the GIL, and the guards ask in a
destructor. `python/native/gil.hpp` parks the thread instead.

**`bench/python.py`.** In three runs at commit d872710 on a 32-core EPYC, following 20,000 rounds/s took
10 to 11% of a core, saved output was read at 198,000 to 203,000 rounds/s, and a feed took 122,000 to 130,000.
