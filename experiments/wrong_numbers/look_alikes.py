"""Tries a cure for each error that the checks miss, on a faulty job and on its sound look-alike.

From the repository's root: `python -m experiments.wrong_numbers.look_alikes`.
"""

from unittest.mock import patch

from firstfault.rank.numbers import review
from tests.rank.test_disputes import broken, claims, patrol
from tests.rank.test_review import Job


def outcome(job):
    wrong = passes = 0
    for _ in range(100):
        wrong += sum(factor != 1 for factor in job.train().values())
        passes += job.times.total() / len(job.replicas)
    return f"{wrong} odd gradients applied, {passes / 100:.2f} passes a step, named {claims(job)}"


for steps in (240, 10, 1):
    with patch.object(review, "PATROL_STEPS", steps):
        print(f"A patrol every {steps}, faulty:", outcome(Job(3, broken(1.05, 1))))
        print(f"A patrol every {steps}, sound:", outcome(Job(3)))

for is_beyond in (False, True):
    with patch.object(review.Review, "_is_beyond_design", lambda *_, so=is_beyond: so):
        job = Job(3, broken(10.0, 1), calibrates=False)  # a fault, or a weight in the script
        print(f"From the first step, convicting={is_beyond}:", outcome(job))


def larger(_, results):
    return max(results, key=lambda each: each.measure.norm).by


for error in (1.05, 0.95):
    with patch.object(review.Review, "_likelier", larger):
        patrol(job := Job(2, broken(error, 1)))
        print(f"Of two the larger loses, replica 1 is off by {error}:", outcome(job))
