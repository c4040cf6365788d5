"""A snapshot outlives the code that wrote it, so it must still say what a replay would.

If this fails, old records now add up to something else. Raise `recovery.snapshots.FORMAT`, unless
that one has not been released, and then run `python -m tests.ledger.test_kept_snapshots`.
"""

from pathlib import Path

import msgspec
import zstandard

from firstfault.recovery import snapshots
from firstfault.report.history import History
from tests.ledger.test_snapshots import contents, decider_after, fuzzed_ledger, history_after

KEPT = Path(__file__).parents[1] / "fixtures" / "snapshots.zst"


def test_those_that_earlier_code_wrote_agree_with_a_replay():
    version, ledgers = msgspec.msgpack.decode(zstandard.decompress(KEPT.read_bytes()))
    assert version == snapshots.FORMAT, __doc__
    for values, cuts in ledgers:
        for cut, of_decider, of_api in cuts:
            replayed = contents(decider_after(values[:cut]).state, by_bytes=False)
            assert contents(decider_after([], of_decider).state, by_bytes=False) == replayed, (
                __doc__
            )
            assert contents(snapshots.load(of_api, History).state, by_bytes=False) == replayed, (
                __doc__
            )


def with_snapshots(values):
    parts = (values[:cut] for cut in range(len(values), 0, -4))
    return values, [
        (len(part), decider_after(part).snapshot(), snapshots.dump(history_after(part)))
        for part in parts
    ]


if __name__ == "__main__":
    made = snapshots.FORMAT, [with_snapshots(fuzzed_ledger(seed)) for seed in range(3)]
    KEPT.write_bytes(zstandard.compress(msgspec.msgpack.encode(made), 19))
