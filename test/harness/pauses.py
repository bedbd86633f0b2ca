"""Pauses the nodes of the running tests at random, as a busy machine or a slow disk does now and then.

It is a search for tests that fail by chance, and for the faults behind them: see `make paused-test` in CONTRIBUTING.md.
Only nodes that this process has started through the harness are paused."""
import contextlib
import os
import random
import signal
import sys
import threading
import weakref

from .background import Background
from .processes import is_frozen

# Each has a method node_pids().
owners = weakref.WeakSet()


class Pauses:
    """One pause at a time, of up to `longest_s`, and on average as long a break after it."""

    def __init__(self, longest_s):
        self._longest_s, self._lock, self._frozen_by_tests = longest_s, threading.Lock(), set()
        sys.addaudithook(self._note_signal)

    @contextlib.contextmanager
    def going_on(self, seed):
        def pause_again_and_again():
            while not pauser.stopping.wait(draws.uniform(0, self._longest_s)):
                if pids := sorted(pid for owner in list(owners) for pid in owner.node_pids()):
                    self._pause(draws.choice(pids), draws.uniform(0, self._longest_s), pauser.stopping)

        draws, pauser = random.Random(seed), Background(pause_again_and_again)
        with pauser:
            yield

    def _pause(self, pid, seconds, stopping):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError), open(os.pidfd_open(pid)) as node:
            with self._lock:
                if pid in self._frozen_by_tests or is_frozen(pid):
                    return
                signal.pidfd_send_signal(node.fileno(), signal.SIGSTOP)
            stopping.wait(seconds)
            with self._lock:
                if pid not in self._frozen_by_tests:
                    signal.pidfd_send_signal(node.fileno(), signal.SIGCONT)

    def _note_signal(self, event, arguments):
        """A test may freeze a node during our pause, and that must outlast the pause."""
        if event == "os.kill" and arguments[1] in (signal.SIGSTOP, signal.SIGCONT):
            with self._lock:
                (self._frozen_by_tests.add if arguments[1] == signal.SIGSTOP else self._frozen_by_tests.discard)(arguments[0])
