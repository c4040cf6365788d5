"""h1's rank waits for a future whose worker hangs. A thread of another pool idly listens to a server.

--control: there is no listener.
"""

from kit import main, now, until, verdicts


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=600).up()
    t = now()
    s.order("rank1", "hang_in_a_pool", listens=not control)
    until(lambda: s.plans(t), 75)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(s, t)]
    return "h1" not in s.named(t), f"verdicts: {seen}; plans: {len(s.plans(t))}"


main(scenario)
