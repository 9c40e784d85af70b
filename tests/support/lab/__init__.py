"""The lab in which bugs are reproduced on real agents. It needs only the standard library.

tests/run.py runs a reproduction, and says how it is judged. Older ones take their standard modules from here too."""
import atexit
import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
from pathlib import Path

from .correlator import EPOCH, FLAG, SECONDS, START, design, feed_status, integrations, log_capture, ok, vdif
from .digitiser import (Digitiser, FLAGGED, FRAME, PER_SECOND, RECEIVE, alive, cluster_with_ports, dish, flagged_rounds,
                        frame, steady, write_graph)
from .etcd import ctl, empty_etcd, etcdctl, try_ctl
from .island import HERE, THERE, agent_at, island, sh
from .processes import F, GRAPH, Lab, T, by_progress, bytes_in, need, port, tl, until
from .steps import (copy, decay, feed, flip, log_files, need_undisturbed, power_off, preload, run_names, runs, said,
                    status)
from .wire import CONTROL, LOG, Middle, PLUGIN_GRAPH, crc, exactly, framed, pack, plugin, split, unpack

__all__ = ["atexit", "contextlib", "json", "os", "random", "re", "shutil", "signal", "socket", "struct", "sp", "sys",
           "tempfile", "threading", "time", "Path", "EPOCH", "FLAG", "SECONDS", "START", "design", "feed_status",
           "integrations", "ok", "vdif", "Digitiser", "FLAGGED", "FRAME", "PER_SECOND", "RECEIVE", "alive",
           "cluster_with_ports", "dish", "flagged_rounds", "frame", "steady", "write_graph", "ctl", "empty_etcd",
           "etcdctl", "try_ctl", "HERE", "THERE", "agent_at", "island", "sh", "F", "GRAPH", "Lab", "T", "bytes_in",
           "need", "port", "tl", "until", "copy", "feed", "flip", "log_files", "need_undisturbed", "power_off",
           "preload", "run_names", "runs", "said", "status", "CONTROL", "LOG", "Middle", "PLUGIN_GRAPH", "crc",
           "exactly", "framed", "pack", "plugin", "split", "unpack", "log_capture", "decay", "by_progress"]
