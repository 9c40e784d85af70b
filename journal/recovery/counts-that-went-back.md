# Ways in which status misled

**`acked` fell from 29,474 to 29,429** when a partition moved the coordinator. Counts go to etcd before a status goes out, and we took that to be enough.
But the deposed coordinator can still write there, after its successor has read. The successor kept the higher figure in etcd, and showed its own.
Fencing the note by term would have needed a write before a new coordinator could answer, and an answer for the deposed one to give. Instead every status now reads or writes the note,
and is made afresh if the note had more. That costs one read of etcd for a status in which nothing has changed.

**`saved` stayed low after a recovery,** even once the absent disks were back, until the output had caught up. `hidden_end` found that when its excuse was narrowed to the logs that status names.
What two disks have of one epoch now counts as saved, and status waits for a machine that has just come to read its disk.

**`peak` and `restarts` fell after `recover`,** since only etcd had them.

| where to keep them | verdict |
|---|---|
| In the plan, whenever they change | As a run starts some peak rises in every report, and every plan goes to every disk. On paper. |
| On the disk that counted them, and show only what is synced | Exact, but `occupancy` could exceed `peak`, and a slow disk would hide a restart. On paper. |
| **On that disk at once, and in the plan when a link moves or the run ends** | Built. What rose in the last 0.1 s is lost if the power and etcd's data go together. |

**Checkpoints stopped, and trimming with them, and status found no fault.** Damage on a disk or on the wire was not the cause: both mend.
It takes a snapshot that does not match its checksum in the memory of its own agent. That agent reported it as stored, every other machine refused it,
and the cut stayed under way for ever. An agent now checks what its nodes give it, and checks again when a peer comes back for the same snapshot.
A bad one counts as a missed cut, and status names the node until there is a sound one.
