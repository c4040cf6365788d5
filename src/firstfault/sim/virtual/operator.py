"""Puts the operator's requests to the coordinators, in virtual time."""

from firstfault.recovery.requests import Refused
from firstfault.sim.physical.injector import Change
from firstfault.sim.physical.operator import REPEAT_S, Errand, Operator
from firstfault.sim.virtual.world import VirtualWorld


class VirtualOperator:
    def __init__(self, world: VirtualWorld) -> None:
        self._world, self._operator = world, Operator(world.scenario)
        self._is_busy = False

    def hear(self, change: Change) -> None:
        if self._operator.hear(change) and not self._is_busy:
            self._work()

    def _work(self) -> None:
        world = self._world
        errands = self._operator.due(world.state.requests)
        self._is_busy = bool(errands)
        for errand in errands:
            self._ask(errand)
        if errands:
            world.last_act_s = max(world.last_act_s, world.scheduler.now_s + REPEAT_S)
            world.timer.after(REPEAT_S, self._work)

    def _ask(self, errand: Errand) -> None:
        """Of one that has the whole ledger, since only its refusal would stand."""
        world = self._world
        live = (world.coordinators[name].process for name in world.live_coordinators())
        current = (each for each in live if each and len(each.core.entries) == world.state.slot)
        if coordinator := next(current, None):
            try:
                coordinator.request(errand.request, errand.recorded_as)
            except Refused:
                self._operator.refused(errand)
