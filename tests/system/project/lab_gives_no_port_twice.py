#!/usr/bin/env python3
"""A fault of the tests. A lab picks etcd's two ports before either is bound. If they were the same, etcd did not start, and the test failed by chance."""
# Bug: 971
# Cores: 1
import sys
sys.dont_write_bytecode = True
from support.lab import *

ports = [port() for _ in range(2000)]; print(len(ports) - len(set(ports)), "ports were given out again")
sys.exit(int(len(set(ports)) < len(ports)))
