"""Whether a joiner's copy of the weights is to be *hidden* behind a step.

Its twins would wait for as long as the weights take to arrive, since its passes begin that late.
It may instead run that step at once, on the weights that it has, for nothing, and be a witness in
the next. journal/hiding-the-copy.md has the reasons.
"""

HOST_BYTES_PER_S = 5e9  # at which the ranks of one host take copies, all together
LEAST_HIDDEN_S = 0.05  # a regroup costs as much


def is_worth_hiding(weights_s: float, replicas: int, step_s: float) -> bool:
    return weights_s > LEAST_HIDDEN_S and weights_s * replicas > step_s
