import time
from concurrent.futures import ThreadPoolExecutor

import pytest

live = pytest.importorskip("firstfault.torch.state.live")


def test_a_search_breaks_no_thread_that_is_building_a_tuple():
    def build():
        return [tuple(time.sleep(0) for _ in range(2)) for _ in range(10)]

    with ThreadPoolExecutor(1) as pool:
        building = pool.submit(build)
        while not building.done():
            assert pool in live.instances(ThreadPoolExecutor)
    assert len(building.result()) == 10
