"""Builds graphs, runs them on a Tidelock cluster, and moves frames between it and numpy. See docs/python.md."""
from ._native import BadInput, Failure
from .cluster import Cluster, Feed, LocalCluster, connect
from .graph import Graph, build_plugin
from .stages import stage

__all__ = ["BadInput", "Cluster", "Failure", "Feed", "Graph", "LocalCluster", "build_plugin", "connect", "stage"]
