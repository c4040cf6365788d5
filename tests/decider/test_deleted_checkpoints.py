"""A plan names a checkpoint that its ranks can load. The writer's folder is a real one."""

from contextlib import suppress

import pytest
from msgspec.structs import asdict, replace

from firstfault import records
from firstfault.job.view import MAX_KEPT
from firstfault.rank.lineages import Shape, Unusable
from firstfault.rank.thinning import SLACK_S
from firstfault.recovery.requests import Refused
from tests.decider.test_writers import Telling
from tests.rank.test_folder import Lineage

ONE_SHARD = Shape(tp=1, pp=1)


def open_bug(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=Unusable, reason=reason)
    return pytest.param(value, marks=mark)


class Writing(Telling):
    """h0 saves to that folder, and tells what it finds there."""

    def write_to(self, root, keep):
        self.root, self.keep, self.written_s = root, keep, 0.0
        self.writer = Lineage(root, self.state.ledger, ONE_SHARD, lambda: self.written_s)
        self.folder = self.writer.ranks[0]
        return self

    def save(self, *steps, every_s=1.0):
        for step in steps:
            self.written_s += every_s
            self.writer.save(step, shards=[0])

    def tell(self):
        folder, view = self.folder, self.writer.view
        self.tells["h0"] = {
            "checkpoint": folder.latest_complete(view),
            "kept": folder.kept(view, self.keep),
            "may_thin": folder.may_thin(view),
        }
        self.wait(3)

    def roll_back(self, step):
        with suppress(Refused):
            self.ask(records.FullRestart("a spike", step))

    def loaded(self):
        """The step that the ranks of its plan begin from, if it has made one."""
        if not self.state.plans:
            return None
        ranks = Lineage(self.root, shape=ONE_SHARD, **asdict(self.state.view))
        return int(ranks.read().split()[-1])


@pytest.mark.parametrize("step", [10, 35, open_bug(15, "no list reaches so far back")])
def test_a_rollback_to_a_step_that_was_never_saved_is_refused(tmp_path, step):
    site = Writing.training().write_to(tmp_path, keep=None)
    saved = range(10, 10 * (MAX_KEPT + 2), 10)
    site.save(*saved)
    site.tell()
    site.roll_back(step)
    assert site.loaded() == (step if step in saved else None)


@pytest.mark.parametrize("is_stopping", [False, True])
def test_a_rollback_in_a_scripts_last_heartbeat_loads_its_step_or_is_refused(tmp_path, is_stopping):
    site = Writing.training().write_to(tmp_path, keep=3)
    site.save(10, 20, 30)
    site.tell()
    site.save(40)
    if is_stopping:
        site.choose(records.Stop())
    site.folder.prune(replace(site.state.view, recorded=site.state.checkpoint), 3)
    site.roll_back(10)
    assert site.loaded() == (None if is_stopping else 10)


@pytest.mark.parametrize("is_seen", [True, False])
def test_a_plan_names_no_checkpoint_that_a_deaf_writer_then_thins(tmp_path, is_seen):
    """The writer's view never changes, since it hears of no record and no plan."""
    site = Writing.training().write_to(tmp_path, keep=1)
    site.save(*range(10, 110, 10), every_s=SLACK_S)
    if is_seen:
        site.saved = site.folder.latest_complete(site.writer.view, marks=True)
    else:
        site.listing_s = 1e9  # before any is asked for, since a look that ends has left its mark
    site.tell()
    site.break_gpu("h1", "h3")
    site.wait(site.job.policy.join_timeout_s + 1)
    site.save(*range(110, 160, 10), every_s=SLACK_S)
    site.writer.prune(None, keep=1)
    assert site.loaded() in ({100} if is_seen else {None, *range(10, 160, 10)})
