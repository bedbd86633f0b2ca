"""Faults drawn from a seed, alone and on top of each other, on a small cluster. Only correctness is judged.

The seed fixes the faults, their victims and their lengths. It cannot fix how real processes interleave."""
import collections
import contextlib
import random
import re
import time

from .archive import Archive
from .disks import Directory, Volume
from .faults import Faults
from .gateway_faults import GatewayFaults as AllFaults  # The last of a line of subclasses.
from .network import is_privileged
from .rig import Rig, Shape
from .trial import Trial

# About 90 MB of data at the start, under a cache of 8 MiB.
SMALL = Shape(scale=32768, memory_nodes=3, memory_capacity="96MiB", local_cache="8MiB", log_limit="32MiB",
              database_flags=("--workers", 3))
_COUNTERS = ("remote_reads_total", "storage_reads_total", "remote_copies_rejected_total", "blind_writes_total", "uncached_reads_total",
             "history_image_reads_total", "records_total", "record_batches_total")


class RandomFaults:
    def __init__(self, rig, trial, seed, names, longest_s):
        self._rig, self._trial, self._random = rig, trial, random.Random(seed)
        self._faults = AllFaults(rig, trial, self._random)
        self.episodes = []  # When each began and ended, and the wall clock when it began.
        self._names, self._deck, self._longest_s = names, [], longest_s
        self.injected, self.counters, self._last_counters = collections.Counter(), collections.Counter(), {}

    def run(self, seconds):
        """And at least until every fault has had a turn."""
        deadline = time.monotonic() + seconds
        while (time.monotonic() < deadline or len(self.injected) < len(set(self._names))) and not self._trial.violations:
            time.sleep(self._random.uniform(0.5, 3))
            self._count_reads()
            start, wall_clock = time.monotonic(), time.time()
            self._episode(self._draw())
            self.episodes.append((start, time.monotonic(), wall_clock))
            self._recover()

    def verify(self):
        """Only a disk that we have damaged may fail checksums. One run must find it all, and the node must mend it."""
        damaged, done = self._faults.damaged, self._rig.operate("verify")
        *problems, trees = done.stdout.splitlines() or [""]
        if done.returncode == 1 and damaged and problems and trees.endswith("are sound.") and all(
                re.fullmatch(rf"extent \d+ on {re.escape(damaged.address)}:\d+: .*fails its checksum", line)
                for line in problems):
            self._trial.note(done.stdout)
            for _ in range(60):
                time.sleep(1)
                metrics = damaged.metrics()
                if metrics.get("store_damaged_pages") == metrics.get("store_missing_extents") == 0:
                    break
            done = self._rig.operate("verify")
        if done.returncode:
            self._trial.fail("verify", done.stdout + done.stderr)

    def _draw(self):
        """From a shuffled deck, so that every fault has its turn. A disk is lost first, while the cluster is whole."""
        self._deck = self._deck or self._random.sample(self._names, len(self._names))
        names = [self._deck.pop()]
        for _ in range(self._random.choice([0, 1, 1, 2])):
            if self._deck and self._deck[-1] not in AllFaults.ONLY_WHEN_WHOLE:
                names.append(self._deck.pop())
        return names

    def _episode(self, names):
        undoings = []
        for name in names:
            self._restart_the_dead()
            self._trial.note(f"begin {name}")
            self.injected[name] += 1
            undoings.append((name, contextlib.ExitStack()))
            undoings[-1][1].enter_context(getattr(self._faults, name)())
            time.sleep(self._random.choice([0, 0.1, 1, 2]))
        time.sleep(min(self._longest_s, self._random.choice([0, 1, 3, 3, 6, 6, 20])))
        for name, undoing in sorted(self._random.sample(undoings, len(undoings)), key=lambda pair: pair[0] in AllFaults.ERRANDS):
            undoing.close()
            self._trial.note(f"end {name}")
            time.sleep(self._random.choice([0, 0, 1]))

    def _recover(self):
        missing = self._rig.wait_until_whole()
        if self._restart_the_dead():
            missing = self._rig.wait_until_whole()
        if missing:
            self._trial.fail("no recovery", f"still without {', '.join(missing)}")
        self._trial.note("whole")

    def _restart_the_dead(self):
        dead = [node for node in self._rig.nodes + self._rig.gateways if node.exit_status() is not None]
        for node in dead:
            last_words = node.log.read_text(errors="replace").splitlines()[-1:]
            self._trial.fail("ended by itself", f"{node.name}, with status {node.exit_status()}: {last_words}")
            node.kill()
            node.start()
        return dead

    def _count_reads(self):
        """A lower bound: a primary takes its latest counts to the grave."""
        for node in self._rig.databases:
            metrics = node.metrics()
            for name in _COUNTERS:
                now, last = int(metrics.get(name, 0)), self._last_counters.get((node, name), 0)
                self.counters[name] += now - last if now >= last else now
                self._last_counters[node, name] = now


def possible_faults(shape, further, crossed, compound, lasting, operators):
    names = [*Faults.ANYWHERE, *Faults.DISK_LOSSES, *Faults.ON_VOLUMES * is_privileged(), *Faults.ON_PAGE_STORES * bool(shape.page_stores)]
    names += shape.has_zones * [*AllFaults.ZONES]
    names += bool(shape.gateways) * [*AllFaults.GATEWAYS]
    names += further * [*AllFaults.FURTHER, *AllFaults.FURTHER_ON_VOLUMES * is_privileged()]
    names += crossed * [*AllFaults.CROSSED, *AllFaults.CROSSED_ON_PAGE_STORES * bool(shape.page_stores)]
    names += compound * [*AllFaults.COMPOUND, *AllFaults.COMPOUND_ON_PAGE_STORES * bool(shape.page_stores)]
    names += lasting * [*AllFaults.LASTING, *AllFaults.LASTING_ON_VOLUMES * is_privileged()]
    return names + operators * [*AllFaults.OPERATORS, *AllFaults.OPERATORS_WITHOUT_ARCHIVE * (not shape.archives)]


def run(spillway, directory, seed, seconds, rate, names, longest_s, shape, workloads, patience_s):
    with Rig(spillway, directory, shape, Volume if is_privileged() else Directory) as rig:
        if missing := rig.wait_until_whole():
            raise RuntimeError(f"the cluster did not start: {missing}")
        trial = Trial(rig.gateway_dsns or rig.dsns, shape.scale, directory, workloads, patience_s, rig.read_dsns)
        trial.load()
        archive = shape.archives and Archive(rig, trial)
        faults, start = RandomFaults(rig, trial, seed, names, longest_s), time.monotonic()
        with contextlib.ExitStack() as recording:
            recording.enter_context(trial.recording(seed))
            with trial.ledger.paying(rate):
                faults.run(seconds)
                seconds = round(time.monotonic() - start)
                recording.close()  # What is under way must end beside the payments, and not only once they have stopped.
        if archive:
            archive.restore(faults.episodes, random.Random(seed))
        trial.judge()
        if not trial.violations:
            faults.verify()
    return trial, {"seed": seed, "keepers": shape.keepers, "page_stores": shape.page_stores, "seconds": seconds,
                   "faults": faults.injected, **faults.counters}
