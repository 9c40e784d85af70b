# Scheduling the tests so that they do not starve each other

**The problem.** CTest counted each test as one core. But most scripts run a whole cluster, with etcd, clients and a recorder,
and they sort together, so on 32 cores all the fault tests ran at once. The load reached 263. A starved cluster takes sound
machines for dead and computes its rounds again, which starves it further.

**What a script uses.** We sampled the CPU time of each of 47 scripts and all their descendants, five scripts at a time. The
fault tests that play a scenario keep 1.0 to 1.9 cores busy on average. In their busiest 3 s, 18 scripts use about one core (under
1.5, or they are over within a second), two use 3.3 and 3.4, and the rest 1.7 to 3.0.

**The options.** The 23 scripts that play the checker's scenarios, confined to 12 cores, with `-j12`. One run each, on a host that was busy with other work.
All passed.

| jobs set aside for each | all of them, s | median test, s | longest, s | runnable threads, mean | most |
|---|---|---|---|---|---|
| 1, as before | 90 | 35 | 55 | 84 | 239 |
| **2** | 104 | 24 | 36 | 20 | 64 |
| 3 | 146 | 24 | 34 | 15 | 61 |

Our first choice, from the peaks, was 3. It takes 40% longer than 2, and no test is the quicker for it.

**The choice.** A script counts as two cores, by CTest's `PROCESSORS`, unless it has a line such as `# Cores: 1`. So a new script
that says nothing is treated as a cluster. CTest never asks for more jobs than it has, so on two cores the clusters run one by
one. The two longest model checks used to start last, and the suite waited for them; they now start first.
No test's limits, workload or seed changed.

We did not try resource groups, which need a file that describes the machine, or pinning each test to its own cores, which would
keep it from using idle ones at its peaks.

The default of two cores has since been [replaced by measurement](a-shorter-ci.md).

**What is given up.** The starvation was an accidental fault test, and both failures that it caused were the system's:
[a failed sync went unheeded](../recovery/failed-syncs.md), and `run` unlocked its folder before it saved its last status, so that
`status` straight after `stop` could find neither. Each now has a test that fails without any load.
