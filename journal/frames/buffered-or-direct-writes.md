# Buffered or direct writes

**The problem.** Earlier measurements of small cloud machines gave 200 MB/s for buffered 1 MB writes with fsync, and over
1 GB/s with `O_DIRECT`. But a log appends at unaligned offsets from unaligned memory, and reads the same bytes a moment
later, which is all that direct I/O is bad at.

All figures are MB/s on a shared 32-core host (ext4 on a virtual disk, load 4 to 12 from other work), two runs of one
second each, up to 16 writers. Differences under about 25% are noise. Nothing here was measured on the cloud machines.

**First, is it worth building?** `experiments/linux/append.cpp` pads each append to whole blocks in a bounce buffer.

| files x batch | buffered, read back | direct, no read | direct, read back from the disk |
|---|---|---|---|
| 1 x 1 MiB | 844, 955 | 1126, 1294 | 845, 966 |
| 8 x 1 MiB | 1639, 2109 | 1858, 1677 | 1041, 839 |
| 128 x 128 KiB | 1087, 1053 | 1128, 1093 | 752, 715 |
| 128 x 4 KiB | 61, 58 | 66, 64 | 53, 52 |

The extra copy costs nothing that shows. Reading back costs up to half, so direct writes need a cache of their own.

**What was built.** `WriteMode::direct` does not pad: padding rewrites acknowledged bytes from a copy in memory, and
leaves a file longer than its content. It sends the whole blocks of a write of 256 KiB or more around the page cache, and
the two ragged ends through it, before the one `fdatasync`. `RecentWrites` keeps the last 256 MiB by reference and
answers reads. Both constants are guesses. With every batch read back (`experiments/linux/file_disk.cpp`):

| files x batch | buffered | direct |
|---|---|---|
| 1 x 1 MiB | 761, 946 | 1059, 1212 |
| 8 x 1 MiB | 1878, 2146 | 1549, 2044 |
| 8 x 4 MiB | 2009, 2005 | 1770, 1913 |
| 128 x 256 KiB | 1351, 1552 | 1284, 1262 |
| 128 x 4 KiB (buffered in both) | 51, 60 | 52, 64 |

**The choice.** Direct wins by a third with one log, and is a little behind with many. Buffered is the default, since it
is simpler and holds no memory of its own. Direct stays as an option of `FileDisk` until it has been measured where the
gap was five to one. In either mode small batches are bound by syncs, about 14,000 a second here, so the log has to group.

**Also decided, by reasoning alone.**

- Changes to one file run one after another. After a failed sync the file is cut back to its old size, which would
  destroy a later write that had succeeded beside it. Writes that queue up share a sync, so little is lost.
- A file is opened for each operation, so there is no cache of descriptors to bound or to invalidate.
- `list` syncs the first 64 files one by one, and beyond that calls `syncfs`, once for the life of the process. `syncfs`
  alone would make a small agent wait for every other program's dirty pages.
