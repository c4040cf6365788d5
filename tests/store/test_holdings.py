from hypothesis import given
from hypothesis import strategies as st

from firstfault.evidence.batch import Batch
from firstfault.store.holdings import Holdings

runs = st.lists(
    st.tuples(st.sampled_from("ab"), st.integers(1, 30), st.integers(1, 6)), max_size=12
)


def header(host, first, count):
    return Batch(host, 1, "bulk", first, count, 0, {}, b"")


def seqs(listed):
    return {(host, seq) for host, first, count in listed for seq in range(first, first + count)}


@given(runs, runs, runs)
def test_holdings_behave_as_sets_of_events(added, merged, removed):
    held = Holdings.of(header(*run) for run in added)
    held.update(Holdings.of(header(*run) for run in merged))
    held.discard(Holdings.of(header(*run) for run in removed))
    held, expected = Holdings(held.inventory()), (seqs(added) | seqs(merged)) - seqs(removed)
    assert (held.count(), bool(held)) == (len(expected), bool(expected))
    for run in [*added, *merged, *removed, *(("a", seq, 1) for seq in range(1, 38))]:
        assert held.covers(header(*run)) == (seqs([run]) <= expected)
    assert all(list(edges) == sorted(set(edges)) for _, edges in held.inventory().streams)
