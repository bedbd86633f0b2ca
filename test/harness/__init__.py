"""Starts real clusters for tests, through the same commands that an operator uses."""
from .cluster import ROOT, SPILLWAY, Cluster, run_spillway
from .ledger import Writers, load_cold_table
from .ports import PortBlock
from .waiting import eventually

__all__ = ["ROOT", "SPILLWAY", "Cluster", "PortBlock", "Writers", "eventually", "load_cold_table", "run_spillway"]
