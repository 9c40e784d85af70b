# 244: `run` aborted when standard error could not be written

`fmt::print` throws if a write fails, and so did the handler that reported that. A logout or a full disk ended the cluster at the next progress line.

The program now replaces `stderr` with a stream that drops what it cannot write, and takes no SIGPIPE (`linux/os/messages`). That covers every message of every command. Standard output still fails loudly.

Test: `tests/system/cli/run_goes_on_when_it_cannot_show_progress.py`, also with a full disk, a closed pipe and a closed descriptor.

**Found by** the review that listed the known bugs at c29404f.
