from functools import partial

import uvloop

from firstfault.coordinator.agenda import Agenda, is_routine
from tests.store.batches import batch
from tests.wire.waiting import until


def test_work_waits_for_the_loop_and_keeps_its_order_within_each_rank():
    async def scenario():
        agenda, done = Agenda(), []
        for name in ("report 1", "orders 1", "report 2", "orders 2"):
            agenda.add(partial(done.append, name), first=name.startswith("orders"))
        assert done == []
        await until(lambda: done == ["orders 1", "orders 2", "report 1", "report 2"])

    uvloop.run(scenario())


def test_a_record_of_a_fault_is_never_routine():
    roles = ("hardware", "software", "link", "symptom", "report")
    assert [role for role in roles if not is_routine(batch(role=role))] == ["hardware", "software"]
