"""Starts real clusters for tests, through the same commands that an operator uses."""
from .cluster import ROOT, SPILLWAY, Cluster, run_spillway
from .ports import PortBlock
from .processes import allow_many_connections, peak_resident_bytes, resident_bytes
from .waiting import eventually
from .writers import Writers, load_cold_table

__all__ = ["ROOT", "SPILLWAY", "Cluster", "PortBlock", "Writers", "allow_many_connections", "eventually", "load_cold_table",
           "peak_resident_bytes", "resident_bytes", "run_spillway"]
