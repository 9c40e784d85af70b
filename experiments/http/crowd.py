#!/usr/bin/env python3
"""crowd.py URL COUNT: times scrapes while COUNT idle connections are held, and opened again when they are closed."""
import resource
import selectors
import socket
import statistics
import subprocess
import sys
import threading
import time
from urllib.parse import urlparse

url, count = urlparse(sys.argv[1]), int(sys.argv[2])
resource.setrlimit(resource.RLIMIT_NOFILE, (count + 100, count + 100))


def crowd():
    idle = selectors.DefaultSelector()
    while True:
        while len(idle.get_map()) < count:
            connection = socket.socket()
            connection.setblocking(False)
            connection.connect_ex((url.hostname, url.port))
            idle.register(connection, selectors.EVENT_READ)
        for key, _ in idle.select(1):
            idle.unregister(key.fileobj).fileobj.close()


threading.Thread(target=crowd, daemon=True).start()
time.sleep(1)
scrape = ["curl", "-sf", "--noproxy", "*", "-m", "5", "-o", "/dev/null", "-w", "%{time_total}", f"{sys.argv[1]}/metrics"]
runs = [subprocess.run(scrape, capture_output=True) for _ in range(5) if not time.sleep(0.3)]
times = [float(run.stdout) for run in runs if run.returncode == 0]
print(f"{count} idle: {len(times)} of 5 answered" + (f", median {statistics.median(times) * 1000:.0f} ms" if times else ""))
