#!/usr/bin/python3
"""O7: audits and replays start no source.

`tidelock run` records a digitiser with --retain, and is killed. More than the retention later, the folder is audited,
while the digitiser still sends. That must not cost the recording. With --control the run was stopped by Ctrl-C."""
# Bug: 1933
import signal
import socket
import sys
import threading
import time

from support.lab import F, GRAPH, Lab, need, said, until, vdif

RATE, RETAINED = 500, 4000
BEGAN = int(time.time())
RECEIVER = (f"tidelock receive --listen 127.0.0.1:7148 --station 1 --sample-rate {RATE * F // 2} --start "
            + time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(BEGAN)))


def digitise():
    with socket.socket(type=socket.SOCK_DGRAM) as digitiser:
        for number in range(1000 * RATE):
            time.sleep(max(0, BEGAN + number / RATE - time.time()))
            seconds = (BEGAN - 946684800 + number // RATE).to_bytes(4, "little")  # Of epoch 0.
            packet = vdif(number, RATE, b"\x05" * F)
            digitiser.sendto(seconds + packet[4:7] + b"\0" + packet[8:], ("127.0.0.1", 7148))


with Lab() as c:
    graph = GRAPH.replace("rate = 2000", f"rate = {RATE}")
    c.graph.write_text(graph.replace('stage = "input"', f'stage = "input"\nsource = "{RECEIVER}"'))
    threading.Thread(target=digitise, daemon=True).start()
    run = c.run("--retain", RETAINED)
    need(until(lambda: c.saved() > 5 * RATE), "the run did not get going")
    if "--control" in sys.argv:
        run.send_signal(signal.SIGINT)
        run.wait(60)
    c.kill("run")
    time.sleep(RETAINED / RATE + 5)
    end = c.saved()  # The links' delays let that run ahead of the feed.
    end -= RATE - len(c("read", "--feed", "dish", "--from", end - RATE, "--to", end).stdout) // F
    span = ["--from", end - RATE, "--to", end]
    night = c("read", "--feed", "dish", *span).stdout
    need(5 in night, "nothing was recorded")
    for _ in range(5):
        print("audit exits", c("audit", *span, timeout=120).returncode)
        after = c("read", "--feed", "dish", *span)
        if after.stdout != night:
            sys.exit(f"the recording's last second is gone: {said(after)}")
