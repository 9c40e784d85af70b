import os
import signal
import tempfile

import numpy as np
import tidelock

plugin = tidelock.build_plugin("moving_average.cpp")
graph = tidelock.Graph("smooth", rate=2000, plugins=[plugin])
dish = graph.node("dish", "input")
smooth = graph.node("smooth", "moving_average", [dish], shift=4)
graph.output("smoothed", smooth)

samples = np.random.default_rng(1).integers(-1000, 1000, (6000, 1024), dtype=np.int32)  # A row is a frame.

with tempfile.TemporaryDirectory() as folder, tidelock.LocalCluster(folder, machines=3) as cluster:
    print("watch it at", cluster.page_url)
    cluster.submit(graph, rounds=len(samples))
    cluster.feed(dish, samples[:3000])

    cluster.read("smoothed", stop=2000)  # Waits until the run has got that far.
    victim = next(node for node in cluster.status()["nodes"] if node["name"] == smooth)
    os.kill(victim["pid"], signal.SIGKILL)
    cluster.feed(dish, samples[3000:], start=3000)

    smoothed = np.concatenate([rows for first, rows in cluster.follow("smoothed", dtype=np.int32)])
    for event in cluster.wait()["events"]:
        print(event["text"])

average = np.zeros(1024, np.int32)
for sample, saved in zip(samples[:-32], smoothed[32:], strict=True):  # The link delays by 32 rounds.
    average += (sample - average) >> 4
    assert (saved == average).all()
print(f"all {len(smoothed)} rounds are right")
