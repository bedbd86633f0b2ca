"""Restores to chosen times, from one early backup and the log that the keepers have archived through all the faults."""
import datetime
import re
import time

_LAG_S = 0.5  # The most that the archive may be behind while the cluster is whole.
_RESTORES = 2


class Archive:
    def __init__(self, rig, trial):
        self._rig, self._trial, self._backup = rig, trial, rig.archive.with_name("first-backup")
        if (taken := rig.operate("backup", "--to", self._backup)).returncode:
            raise RuntimeError(taken.stderr)

    def restore(self, episodes, random):
        """To moments amid faults, which must have nothing later and all from before those faults. Then to the very end."""
        for start, end, wall_clock_at_start in random.sample(episodes, min(_RESTORES, len(episodes))):
            moment = random.uniform(start, end)
            # The wall clock may have been stepped since, as happens when a virtual machine has been paused.
            until = datetime.datetime.fromtimestamp(wall_clock_at_start + moment - start, datetime.UTC)
            killed = sum(any(start <= death <= end for death in node.killed_at) for node in self._rig.storage)
            self._restore(start - _LAG_S, moment, "--until", until.isoformat(" "), may_be_undated=killed > len(self._rig.storage) // 2)
        self._restore(time.monotonic() - _LAG_S, time.monotonic())

    def _restore(self, earliest, latest, *flags, may_be_undated=False):
        self._trial.note(f"restore to {latest:.3f}")
        try:
            with self._rig.restored(self._backup, "--from-archive", self._rig.archive, *flags) as dsn:
                self._trial.record_backup(earliest, latest, dsn)
        except RuntimeError as failure:
            # If most keepers died, their last log may have no time. The time that is offered instead must meet the same bounds.
            offer = re.search(r"only from nodes that had died.* or (\S+) to leave that log out", str(failure))
            if offer and may_be_undated:
                return self._restore(earliest, latest, "--until", offer[1])
            self._trial.fail("restore failed", str(failure))
