"""Generated loops whose buffers grow and run, in a `state_dict` or in none."""

import pytest
from msgspec.structs import replace

pytest.importorskip("torch")

from tests.loops.recipe import draw
from tests.loops.test_generated import one_thread  # noqa: F401
from tests.loops.trial import Trial

pytestmark = pytest.mark.job


@pytest.mark.parametrize(("seed", "block"), [(5, "unsaved bank"), (1021, "bank")])
def test_a_drawn_loop_with_a_memory_bank_trains_as_in_plain_pytorch(tmp_path, seed, block):
    recipe = draw(seed)
    recipe = replace(recipe, blocks=(*recipe.blocks, (block, "float32")))
    assert Trial(recipe, tmp_path).under_firstfault()["steps"]
