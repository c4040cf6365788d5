"""(V5) One replica hangs after the last loop, and the other ends. It is not named in 60 s.

--control: it ends too.
"""

from lab import main, until


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=0, script={"steps": 20}).up(wait=False)
    if not control:
        s.order("h1", "sleep", when="end", s=1e5, new=True)
    s.need(until(lambda: len(s.journal("end")) == 2, 120), "the loop did not end")
    done = until(lambda: s.records("End") or s.records("Ruling"), 65)
    return not done, f"65 s after the loop, the verdicts name {s.named()}; status: {s.brief()}"


main(scenario)
