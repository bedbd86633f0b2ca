"""Faults of gateways and of their links. They are drawn only for a cluster that has gateways, whose first none of them stops."""
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from .faults import frozen, killed
from .rig import Node
from .zone_faults import ZoneFaults


class GatewayFaults(ZoneFaults):
    GATEWAYS = ("kill_gateway", "freeze_gateway", "drain_gateway", "cut_gateway_from_primary", "lose_replies_to_gateway",
                "lose_replies_and_then_the_primary")

    def kill_gateway(self) -> AbstractContextManager[None]:
        return killed(*self._chosen(self._rig.gateways[-1:]))

    def freeze_gateway(self) -> AbstractContextManager[None]:
        return frozen(self._any_gateway())

    @contextmanager
    def drain_gateway(self) -> Iterator[None]:
        """Its successor starts first, at the same addresses."""
        gateway, = self._chosen(self._rig.gateways[-1:])
        leaving, gateway.process = gateway.process, None
        gateway.start()
        if leaving:
            leaving.send_signal(signal.SIGTERM)
            leaving.send_signal(signal.SIGCONT)
        yield
        if leaving:
            self._note(f"exit status {leaving.wait(60)}")

    def cut_gateway_from_primary(self) -> AbstractContextManager[None]:
        return self._rig.network.parted([self._any_gateway().address], [self._primary().address])

    def lose_replies_to_gateway(self) -> AbstractContextManager[None]:
        """Its requests still arrive, and commit."""
        return self._rig.network.losing([self._primary().address], [self._any_gateway().address])

    @contextmanager
    def lose_replies_and_then_the_primary(self) -> Iterator[None]:
        primary = self._primary()
        with self._rig.network.losing([primary.address], [gateway.address for gateway in self._rig.gateways]):
            time.sleep(self._random.choice([0.02, 0.2]))
            primary.kill()
        yield
        primary.start()

    def _any_gateway(self) -> Node:
        return self._some(self._rig.gateways, at_most=1)[0]
