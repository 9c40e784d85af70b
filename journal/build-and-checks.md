# The build and its checks

**No precompiled header.** One with CLI11, msgpack, spdlog and gmock took 9 s to build and 200 MB. With it, a command's
file compiled in 6.2 s instead of 6.5, and two test files in 6.7 and 6.6 s instead of 4.3 and 5.2 (CPU time, one run each,
busy host). What we do instead: toml++ and Boost.Graph stay out of headers, and ccache and mold are used where present.

**UBSan runs without its vptr check.** A test that uses up all descriptors failed with "invalid vptr" and "memory cannot be
printed". The check probes memory through a pipe, which it then cannot open.

**Fuzzing the graph file** found undefined behaviour in toml++ 3.3 within 3 s: its test for white space reaches
`__builtin_unreachable` on letters such as `Ů`. `src/graph/section.cpp` works around it, and the input is in the corpus. One
hole is known and left: a key of 200,000 dotted parts overflows the stack of the command that reads it. Agents never parse
a graph file.
