"""Faults of whole zones, beside a standby that follows the log into a pool of its own (docs/internals/standby.md).

They are drawn only for a cluster that has zones."""
import time
from contextlib import contextmanager

from .crossed_faults import within
from .faults import cut_off, frozen, killed, stuttering
from .operator_faults import OperatorFaults


class ZoneFaults(OperatorFaults):
    ZONES = ("lose_a_zone", "lose_the_primarys_zone", "take_over_with_a_pool_that_was_away", "switch_there_and_back",
             "let_the_primary_crawl")
    ONLY_WHEN_WHOLE = (*OperatorFaults.ONLY_WHEN_WHOLE, *ZONES[1:])

    def lose_a_zone(self):
        return self._lost(*self._zone_of(self._random.choice(self._rig.storage)))

    @contextmanager
    def lose_the_primarys_zone(self):
        self._await_a_warm_standby()
        zone = self._zone_of(self._primary())
        with self._lost(*zone):
            if sum(keeper not in zone for keeper in self._rig.storage) >= self._rig.majority():
                self._trial.demand_commit("only the primary's zone is lost")
            yield

    @contextmanager
    def take_over_with_a_pool_that_was_away(self):
        """The standby, or some of its memory nodes, miss redo, and are needed as soon as they are back."""
        self._await_a_warm_standby()
        primary = self._primary()
        with self._lost(*self._some([node for node in self._rig.memory + self._rig.databases if node.zone != primary.zone])):
            time.sleep(self._random.choice([0.3, 2, 6]))
        time.sleep(self._random.choice([0, 0.3, 2]))
        with self._lost(primary):
            yield

    @contextmanager
    def switch_there_and_back(self):
        """Each pool passes from a standby to a primary and back, by its bookmark."""
        self._await_a_warm_standby()
        for _ in range(4):
            with self.switch_over():
                time.sleep(self._random.choice([0, 0.5, 3]))
        yield

    @contextmanager
    def let_the_primary_crawl(self):
        """It runs a tenth of the time. Whether it hands over is only noted: on a busy machine the standby may crawl too."""
        self._await_a_warm_standby()
        primary, start = self._primary(), time.monotonic()
        with stuttering(primary, running_s=0.01, stopped_s=0.09):
            is_replaced = within(15, lambda: self._rig.leader() not in (primary, None), pause_s=0.2)
            self._note(f"{'replaced' if is_replaced else 'still there'} after {time.monotonic() - start:.1f} s")
            yield

    def _await_a_warm_standby(self):
        if not within(120, lambda: any(node.get("warm") for node in self._status().get("nodes", [])), pause_s=0.2):
            self._trial.fail("never warm", self._rig.operate("status").stdout)

    def _zone_of(self, member):
        return self._chosen([node for node in self._rig.nodes if node.zone == member.zone])

    def _lost(self, *nodes):
        name, loss = self._random.choice([("killed", killed), ("frozen", frozen), ("cut off", lambda *nodes: cut_off(self._rig, *nodes))])
        self._note(name)
        return loss(*nodes)
