# What a byte costs on its way to the log

**The problem.** An antenna took 1.4 cores for its data path at 66fdb0d, where the hardware's limit is 0.16. A profile gave 0.21 to receiving packets, 0.12 to the connection from the receiver to the head
on the same host, and 0.10 to the shards' cipher. The disk's part is in [group-commit.md](group-commit.md).

## The cipher

OpenSSL 3.0 does not use the vector AES instructions. Intel's libipsec-mb does, and gives the same bytes, so it is used where the build finds it and the processor has AES and AVX2 (`linux/keys/gcm`).
