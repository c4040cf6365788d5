"""Small tensors are added up with the step, over exactly the replicas whose gradients count."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job


def test_sums_hold_the_counted_batches_through_a_kill_a_witness_and_a_wrong_host(job):
    done = job(
        """
        job.track(model, optimizer, counts)
        for step in job.steps(10**6, manual=True):
            with step:
                if (step.number, job.replica) == (6, 1):
                    die_once()
                error = 1000 if (step.number, job.replica) == (3, 2) else 1
                model(torch.ones(2) + step.batch % 3).sum().mul(error).backward()
                tokens = torch.tensor(2**40 + step.batch * error)
                loads = torch.full([3, 2], float(step.batch)).t()
                step.reduce(sums=[tokens, loads, tokens])
                optimizer.step(), optimizer.zero_grad()
            if step.committed:
                note(batches=list(step.batches.values()), tokens=tokens.item(), loads=loads.tolist(),
                     is_witness=job.replica not in step.members)
                if until_whole(step, after=6):
                    job.stop()
        """,
        hosts=3,
        flags=["--spares=2"],
    )
    assert done.status == 0 and "of step 3 is wrong" in done.output
    assert any(note["is_witness"] for note in done.notes)
    for note in done.notes:
        assert note["tokens"] == sum(2**40 + batch for batch in note["batches"])
        assert note["loads"] == [[sum(note["batches"])] * 3] * 2
