"""Starts real clusters for tests, through the same commands that an operator uses."""
from .background import Background
from .cluster import ROOT, SPILLWAY, Cluster, read_metrics, run_spillway
from .ports import PortBlock
from .processes import allow_many_connections, is_running, peak_resident_bytes, resident_bytes
from .texts import noise
from .waiting import eventually, run_once_it_leads
from .writers import Writers, ids_in, load_cold_table

__all__ = ["ROOT", "SPILLWAY", "Background", "Cluster", "PortBlock", "Writers", "allow_many_connections", "eventually",
           "ids_in", "is_running", "load_cold_table", "noise", "peak_resident_bytes", "read_metrics", "resident_bytes",
           "run_once_it_leads", "run_spillway"]
