// Preloaded into the agents, to show that the power cuts really do drop what was not synced.
int fsync(int fd) { return fd < 0; }
int fdatasync(int fd) { return fd < 0; }
