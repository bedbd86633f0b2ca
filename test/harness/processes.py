import contextlib
import ctypes
import fcntl
import os
import re
import resource
import signal
import subprocess
from pathlib import Path


def allow_many_connections():
    """Lets this process, and those that it starts, open as many files as the system permits."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def start_node(words, **options):
    """In a session of its own, as `spillway up` does. Linux may share the processor out by session first, and by thread only
    within each. A node in the session of `make test` would then weigh a hundredth of one that has its own."""
    return subprocess.Popen(words, **{"start_new_session": True} | options)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def resident_bytes(pid):
    return _status_bytes(pid, "VmRSS")


def peak_resident_bytes(pid):
    return _status_bytes(pid, "VmHWM")


def _status_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def is_frozen(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


@contextlib.contextmanager
def freeze_at_next_write(pid, path):
    """The kernel sends the SIGSTOP, once, so it does not matter how late the test gets to run."""
    in_modify, in_oneshot = 0x2, 0x80000000
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as events:
        fcntl.fcntl(events, fcntl.F_SETFL, os.O_ASYNC)
        fcntl.fcntl(events, fcntl.F_SETOWN, pid)
        fcntl.fcntl(events, fcntl.F_SETSIG, signal.SIGSTOP)
        assert libc.inotify_add_watch(events.fileno(), bytes(path), ctypes.c_uint32(in_modify | in_oneshot)) >= 0
        yield
