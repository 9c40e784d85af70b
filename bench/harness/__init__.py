"""What the benchmarks share: a cluster of real agents, clients that note when things happen, and the right bytes."""
import signal
import sys

from .cluster import Clients, Cluster
from .graph import Graph
from .observation import Observation, Reader
from .settings import ROOT, SCRATCH, SEED
from .timeline import delays, longest_gap, percentile
from .trace import Trace

__all__ = ["ROOT", "SCRATCH", "SEED", "Clients", "Cluster", "Graph", "Observation", "Reader", "Trace",
           "delays", "longest_gap", "percentile"]

signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # So that clusters are ended on the way out.
