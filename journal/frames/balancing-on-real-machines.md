# Balancing on real machines

## The question

One host can replay a trace of uneven networks, but the trace was taken from outside, and the gauges then have an easy task: the cap is a clean queue.
On cloud machines the network is a tunnel on the machine's own cores. Do the gauges see what such a machine can carry, and does the controller then raise the rate?
And does the rate hold when links rest low? 75 machines is the smallest size at which the slowest of them is reliably several times slower than the median.
