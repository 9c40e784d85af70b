# 1263: `receive` logged nothing from an open pipe, and ignored SIGTERM

**Found by** a review of the clients.

**Cause.** libpcap blocked on the pipe, in the loop that also sends rounds and hears signals.

**Fix.** A thread reads a pipe, up to 16 MiB ahead. On a signal, what it has read is logged first. To poll the pipe would not do: libpcap buffers, and blocks within half a packet.

**Cost.** One more copy of a piped capture.

**Test.** `radio/tests/system/captures/open_pipe_is_logged_and_hears_sigterm.py`.
