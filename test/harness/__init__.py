"""Starts real clusters for tests, through the same commands that an operator uses."""
from .cluster import ROOT, SPILLWAY, Cluster, run_spillway
from .ports import PortBlock
from .waiting import eventually

__all__ = ["ROOT", "SPILLWAY", "Cluster", "PortBlock", "eventually", "run_spillway"]
