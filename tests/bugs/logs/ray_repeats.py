"""Ray folds repeats by default, and the fold makes one job-wide error look like two hosts' own.

All six workers raise the same error. Ray prints the first, and the last with "[repeated 5x across
cluster]". --control is the same job with RAY_DEDUP_LOGS=0.
"""

from jobs import show, write

HOSTS = ["10.8.4.31", "10.8.4.32", "10.8.4.33"]
ERROR = (
    "Traceback (most recent call last):",
    '  File "/app/train.py", line 88, in loop',
    "KeyError: 'labels'",
)


def build(folder, control=False):
    def of(rank):
        return f"(RayTrainWorker pid={3100 + rank}, ip={HOSTS[rank // 2]}) "

    lines = [
        f"(TorchTrainer pid=900) - (node_id=ab{rank // 2}, ip={HOSTS[rank // 2]}, pid={3100 + rank}) "
        f"world_rank={rank}, local_rank={rank % 2}, node_rank={rank // 2}"
        for rank in range(6)
    ]
    lines += [f"{of(0)}step {step} loss 2.3{step}" for step in range(1, 9)]
    lines += [of(2) + line for line in ERROR]
    if control:
        lines += [of(rank) + line for rank in (0, 1, 3, 4, 5) for line in ERROR]
    else:
        lines += [f"{of(5)}{line}\x1b[32m [repeated 5x across cluster]\x1b[0m" for line in ERROR]
    write(folder, {"logs/driver.log": lines})


if __name__ == "__main__":
    show(build, innocent=HOSTS)
